# A half-sent upgrade began again after a fix

**Showed** as a known issue. A fix passed an upgrade of 200 MB, and a release that was built on the upgrade followed at once. The whole upgrade crossed again.

**Cause.** For the nine seconds between the two saves, the fix was the whole shipment, and the cluster deleted the upgrade's pieces.

**Fix.** It keeps a patch that another of the same app has passed for three minutes. If that is wanted again, it sends its inventory at once.

Two other ways were thought through. Shipping the upgrade on as bulk would make the fix's forecast false, and spend a paid link. Listing it as sent ahead would go against `sendAhead: never`.

**Cost.** Those pieces take their disk for three more minutes. Once the fix has been reported running, the upgrade is no base any more, as before. A hotfix keeps it on its way.

**Tests.** `TestAReleaseBuiltOnAPassedUpgradeUsesWhatHasCrossed` and `TestAClusterKeepsAPatchThatWasPassedForAFewMinutes`.
