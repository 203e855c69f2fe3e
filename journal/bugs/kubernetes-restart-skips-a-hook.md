# A restart left a workload that is a hook as it was

**Showed** to a tester of the clients, with no fault. The answer was "done".

**Cause.** Only a hook's event applied it, and a restart has none.

**Fix.** A restart marks such a workload's pods too, and waits for them. The inventory notes the restart at which that began, so an upgrade of Lodestar restarts no database.

**Cost.** After a restart, that workload counts in the app's health.

**Test.** `TestWhatAnEarlierVersionHasLeft/rolled`.
