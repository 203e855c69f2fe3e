# An upgrade could lose a site that nobody can visit

**Showed as** `relay-gives-up-a-program-that-cannot-start-again`. Two more ways were admitted: a program that hears and cannot send was kept, and one that wrote a newer format and then failed its trial left a node that could not start.

**Cause.** A trial was the last word on a program, and it showed only one start and one direction of a link.

**Fix.**
- Each start is counted on disk before the handover, until the node has run for a minute or is stopped on purpose. After ten, the node changes to its spare program: the installed one, or the candidate that has just failed. If that does no better they take turns, since the fault may be neither's. A taken port, lock or identity is not counted, nor is a full or failing disk.
- A relay's candidate must start a second time under its guard, which catches a hang too.
- A relay's trial waits for a link's acknowledgement. In a group only the leader transmits, so the last replica's trial waits until any of the three has had one. A gateway or a one-way link gives none, and there hearing is enough.

**Cost.** A relay restarts three times for an upgrade, and a site may wait for one more contact. Each start of an upgraded node syncs a small file twice. Trying a program on a copy of the data was not built: it would need the room twice, and would lose the custody taken meanwhile.

**A program that hung** after its trial was kept, since only a new start was counted. This was found by reading, and kept as a known bug. Now a goroutine posts to the node's loop every 10 s, from before the node starts until it has closed. After 10 minutes with no answer the hang is counted as four starts, and the process runs itself again. Time in which the disk does not answer, or the computer is frozen, is not counted. The patience doubles with each hang in a row, so a start that only takes long gets through in the end. A node that was never upgraded is not watched. It costs an upgraded node one wake-up every 10 s.

**Under an installed 7496711** only a relay counted its starts, since that program would never hand back and may be unable to read another node's data. Now every node counts its own. After ten it holds a trial of the spare program, the one before, or the installed one, and changes only to one that becomes ready. A controller passes over 7496711 once its charter is raised. A ground replica keeps no charter, and there 7496711 refuses a raised ledger, which fails the trial. It costs the disk for one more program. The `state` file has two more fields.

**That fix's tester broke it.** Ten quick power cuts sent an agent of a raised cluster back to 7496711, which is given no work. The controllers now tell their agents the level, and each keeps a note of it and passes over that program too (`TestAnAgentOfARaisedClusterNeverFallsBackToTheReleasedPackage`).

**Left.** Under an installed 7496711, a program that dies before it has read its configuration is counted by nobody: none of this code runs, and the released program cannot be changed (`TestKnownBugUnderTheReleasedPackageAProgramThatDiesAtOnceIsKept`). A program whose loop answers is not taken to hang, whatever else has stopped.

**Tests.** `starts_test.go` and `hang_test.go` in `internal/runtime/upgrade`, `TestUnderTheReleasedPackageAProgramThatKeepsFailingIsGivenUp`, `TestNoSiteKeepsAProgramThatCannotSend`, `TestAPeerThatIsOnlyHeardHasNotAnswered`.
