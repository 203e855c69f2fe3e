# A later commit took its migration from required code that still waited

**Found by** a tester of the core, on real processes and with no fault. After a `git revert`, the code started without the migration. After a prune, it waited for good.

**Cause.** The later generation superseded the migration, although the code could not be skipped.

**Fix.** If a change replaces that code too, and would leave its need unmet, the ground makes the waiting migration required. A prune also waits for required generations that need the app.

**Cost.** A migration runs although a later commit has reverted it. Give `--abandon` to skip both.

**Tests.** `TestACommitSkipsNothingThatRequiredCodeStillNeeds`, `TestAPrunedAppOutlastsItsPrunedUsersAndRequiredOnes`.

**The fix's tester broke it** three times. A migration that had failed elsewhere was made required; that commit is now refused without `--abandon` (`TestAMigrationThatHasFailedElsewhereIsNotMadeRequired`). A waiver of the code left the migration required, and a prune that came a commit later was not covered (`TestAWaiverOfCodeWaivesWhatWasRequiredForIt`).

The tester then made the chain one longer, and the code that was kept started without its own migration. The whole chain is now kept (`TestNoCodeIsKeptWithoutWhatItNeedsInTurn`). If an earlier commit has replaced part of it, the commit is refused without `--abandon`.

Last, the migration that was kept waited for a third app of its group, whose release the revert had superseded. A required generation does not wait for such a member (`TestARequiredMemberWaitsForNoPartnerThatOlderCodeHasReplaced`).
