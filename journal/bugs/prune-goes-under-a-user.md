# A prune removed an app that was still needed, in three ways

**Found by** a tester of the core, on real processes and with no fault. Its user was stuck for a label; or could still be reverted with its group; or was pruned too, and on hold.

**Cause.** Any stuck rollout that named the same resource counted as crowded out. The ground's search for users stopped at a generation that had run. A pruned user was not among those to wait for.

**Fix.** The app goes sooner only if it has the port or the room on a machine that would otherwise do. The search passes a generation whose group has yet to pass. A removal names the pruned users, and outlasts them, unless they need each other.

**Cost.** One field in a removal's intent.

**Tests.** `TestAPrunedAppStaysUnlessItIsInTheWay`, `TestAPruningWaitsForAUserThatItsGroupMayStillRevert`, `TestAPruningOutlastsTheUsersThatArePrunedWithIt`, `TestAPrunedAppOutlastsItsPrunedUsersAndRequiredOnes`.
