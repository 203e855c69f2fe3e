# A rollout whose release no disk had never ended

**Showed as** P9 in the fault run's `restore` profile, found by the independent check. A generation had begun when the ground was restored from an earlier backup and all three controllers were emptied. The keepers remembered it, and it stayed `rolling-out`.

**Cause.** The cluster waited for the ground to send the release again, and the ground no longer knew of it. A deadline would not do: a release that the ground has may take months to arrive.

**Fix.** The ground's receipt lists each generation that the report shows rolling out without its release, and that the ledger lacks or knows as another intent. The cluster fails it, unless a member in reach has the release, and `onFailure` applies. Relays read receipts, so the list has numbers and no names. A number under which another app awaits its release is left out until that has arrived, and only a receipt of the cluster's present epoch counts.

On real processes, with the ground restored and three controllers emptied under a begun generation, it failed and the release before stayed up.

**Cost.** One more field in the receipt, which 7496711 skips. If the only copy is on a member that is out of reach, the generation fails although it might have gone on later.

**Tests.** `TestARolloutWhoseReleaseNoDiskHasEndsOnTheGroundsWord`, `TestAGenerationThatTheGroundForgotGoesOnIfTheSiteHasItsRelease`, `TestAReceiptNamesTheRolloutsWhoseReleasesWillNotCome`.
