# A replica started empty while the computer with its dump was away

**Found by** two testers, and seed 77000427. One computer had a new disk and another was off, or a computer that had taken over was slow to read its own copies.

**Cause.** `heardEnough` excused an absent node if any other controller had answered, or if a lone controller had any crate. It never asked the controller's own machine.

**Fix.** An absent node is excused only by controllers that are level: in this epoch they have heard all the others, and copied what those had. A lone controller always waits for its own machine.

**Cost.** A restore waits for an absent computer after a new disk or a new epoch, and beside a controller of release 3.0. Controllers exchange one more message in each epoch.

**Tests.** `TestARestoreWaitsForAControllerOnlyIfThatMayHaveTheOnlyCopy`, `TestALoneControllerWithANewDiskWaitsForTheSecondComputer`, `TestAControllerThatHasTakenOverWaitsForItsOwnMachinesCopies`.
