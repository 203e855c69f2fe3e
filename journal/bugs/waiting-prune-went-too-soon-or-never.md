# A pruned app that waited for its users went too soon, or never

**Found by** a tester of the fixes to commits, with no fault. It went although its user could still revert with its group, or although another pruned app that needed it stayed. It stayed for good if its replacement needed its fixed port, and on a cluster of 3.0 if its user was pruned next.

**Cause.** Only direct users and their own failures were looked at, and nothing else ended the wait.

**Fix.** The cluster follows needs through other apps, and counts a group's revert. It lets the app go if its user's group is stuck and wants its port or resources. A user's removal takes it out of the removals that wait.

**Cost.** In such a rename the old user is without the app until its new release has started.

**Test.** `TestAPrunedAppStaysForOneThatStaysAndForAGroupsRevert`, `TestAPrunedAppGivesItsPortToTheOneThatReplacesIt`, `TestAPruningWaitsForTheUsersOfItsUsersUntilThoseAreRemoved`.
