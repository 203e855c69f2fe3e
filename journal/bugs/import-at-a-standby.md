# An import at a standby did nothing

**Showed** to the tester of operators' work: `import` said "Imported" at a controller that a standby had replaced, and the generation never began.

**Cause.** The command leaves the file in the node's inbox, which only a voter read. The help said so, but places change by themselves.

**Fix.** A standby hands each file to the first voter that takes it, and deletes its own once that copy is durable. A refusal was considered. It cannot cover a controller that is stopped
during the import, and finds itself replaced when it starts.

**Cost.** The file crosses the LAN once more. One new path between controllers.

**Test.** `TestAStandbyHandsAFileToTheFirstVoterThatTakesIt`.
