# An upgrade could lose a site that nobody can visit

**Showed as** `relay-gives-up-a-program-that-cannot-start-again`. Two more ways were admitted: a program that hears and cannot send was kept, and one that wrote a newer format and then failed its trial left a node that could not start.

**Cause.** A trial was the last word on a program, and it showed only one start and one direction of a link.

**Fix.**
- Each start is counted on disk before the handover, until the node has run for a minute or is stopped on purpose. After ten, the node changes to its spare program: the installed one, or the candidate that has just failed. If that does no better they take turns, since the fault may be neither's. A taken port, lock or identity is not counted, nor is a full or failing disk.
- A relay's candidate must start a second time under its guard, which catches a hang too.
- A relay's trial waits for a link's acknowledgement. In a group only the leader transmits, so the last replica's trial waits until any of the three has had one. A gateway or a one-way link gives none, and there hearing is enough.

**Cost.** A relay restarts three times for an upgrade, and a site may wait for one more contact. Each start of an upgraded node syncs a small file twice. Trying a program on a copy of the data was not built: it would need the room twice, and would lose the custody taken meanwhile.

**Left.** Where the installed program is 7496711, only a relay counts its starts. That program would never hand back, and may be unable to read another node's data.

A program that hangs after its trial is not given up, since only a new start is counted. A timer that ends a start was weighed and not built: it cannot tell a hang from a long migration or a disk that stalls, so it could end a sound program at every start and hand its data to one that cannot read it. `TestKnownBugAProgramThatHangsAfterItsTrialIsKept` shows it.

**Tests.** `internal/runtime/upgrade/starts_test.go`, `TestNoSiteKeepsAProgramThatCannotSend`, `TestAPeerThatIsOnlyHeardHasNotAnswered`.
