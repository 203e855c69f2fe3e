# An outage of the Kubernetes API failed a sound release

**Showed** to the second tester of the clients: the API went away after the objects were applied, and the release was reverted at its deadline.

**Cause.** Only an error while applying was taken for the machine's. A check that could not be made counted as one that had failed.

**Fix.** Such a check is reported as refused. Until the version is proven, its deadline then stands still, status names the cause, and the app may move to another machine.

**Cost.** A broken release is reverted later by the length of the outage.

**Tests.** `TestTheDeadlineStandsStillWhileAnInstanceCannotBeChecked`, `TestACheckThatCannotReachTheServerIsNotHeldAgainstTheRelease`.
