# An upgrade pruned a database, and then failed

**Found** by the tester of the clients (find 16): a release dropped a custom object, was ready for a moment and crashed within `minHealthy`. The revert made a new, empty one.

**Cause.** Pruning followed the first healthy check, and the runtime never heard of the generation's outcome.

**Fix.** The agent tells the runtime when an instance's version has become the last good one. Until then, pruning leaves what a revert could not make again as it was. The rest goes as before, so that the version is proven without it.

The tester of the second pass (finds 1 and 3) showed that this pruned an operator before its object, which then was never finalized, and that a Service came back with other addresses. So Services and accounts wait too, and nothing is pruned out of its turn. The tester of the third pass (find 4) dropped the object and its operator in two generations, which reversed that order. So custom objects always go first, and their finalizers get a third of the deadline, as in a removal. The tester of the fifth pass (finds 1 and 4) showed that waiting in a check made the app unhealthy, and that the next instance did not wait. So the object stays in the inventory until it has gone, and pruning comes back later.

**Cost.** Those objects outlast `running` by up to ten seconds and a quarter of the time since the version was ready, and a failure to delete them no longer fails the generation. They are read again at each try during the trial.

**Tests.** `TestWhatIsDeletedAndWhatIsSpared`: `on-trial`. `TestWhatUndoingAFailureLeaves`: `operator`, `addresses`, `two-steps`. `TestAnInstanceIsConfirmedOnlyOnceItsGenerationRuns`.

The last tester found that one clock served all of a version's objects, so one that was deleted late got no wait. Each now has its own (`TestEachDeletedObjectHasItsOwnTimeToFinalize`).

**`two-steps` could fail at random,** as a second reader showed by making one check run out of time. It looked at health once, before the next check had ended. It now waits for health, and then needs the operator to be there still.
