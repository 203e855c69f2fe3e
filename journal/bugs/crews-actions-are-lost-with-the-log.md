# What the crew did out of contact was never audited

**Found by** a reader, and shown by a tester with three new disks in the controllers. A tester of the operator's tools showed it after a standby's takeover, with no disk lost.

**Cause.** Only the controllers' log had the actions that the ground had yet to confirm.

**Fix.** The keepers record each before the crew is answered. A leader gives its log those that it lacks, and the ground audits none twice.

**Cost.** One more record for each command and each confirmation. The site's value keeps the numbers of the last 200 actions.

**Test.** `TestWhatTheCrewDidOutlivesTheLog`.
