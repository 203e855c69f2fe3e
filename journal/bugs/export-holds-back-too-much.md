# An export held back more than its own bytes

**Showed as** `urgent-fix-does-not-wait-for-the-courier`, `other-app-does-not-wait-for-the-courier`, `export-does-not-hold-back-a-rollback` and `media-carries-a-release-that-was-deleted`. Also, `--journey 0` undid nothing, and a failed download still kept the links idle.

**Cause.** What was exported counted as arrived: its intents were not sent, and its releases served as bases for any patch. A release that the last report listed was left out of the file, though a generation since could delete it.

**Fix.** Intents always cross the links. `Ledger.Courier` names the releases that are left out, and the links still bring an urgent one if they can be sooner. They are a base only for the same app's later deploys that are mostly made of them. `Pair.Retains` leaves a release out of the file only if every unreported intent keeps it. `--journey 0` ends earlier exports, and the command sends one when its download fails. All of this is read from the ledger, so it holds at either level.

**Cost.** An urgent release that is exported also crosses the links, if the plan has a contact for it during the journey. At first it always did, and no carried release was a base until it was reported. The simulator preinstalls by media, at urgent priority, so `day-small` went from 1.20 to 1.67 GB and from a mean of 14.6 to 27.1 minutes. Now what is saved after the journey takes the file to have arrived, and it gives 1.21 GB and 14.6. If the file was lost, such a deploy waits for the report that says so.

**A bug of that rule.** A contact that was added during the journey left an urgent release to the file, since the node takes up a plan after the ledger does. Carried pairs are now judged again when it has.

**Tests.** `TestAContactThatIsAddedDuringAJourneyBringsAnUrgentRelease`, `TestAnExportHoldsBackOnlyItsOwnBytes`, `TestAReleaseIsExportedUnlessTheClusterIsSureToKeepIt`, `TestAFirstInstallDrawsOnNothingThatIsCarried`, `TestTheLinksTakeUpAnExportThatIsCalledOff`, `TestAnExportThatIsCutShortIsCalledOff`, `TestAnExportThatFailsIsCalledOff`, `TestAFileHasTheReleaseThatARemovalBeforeItDeletes`.

## A release that the cluster had only for another app was left out

**Found by** a tester of operators' work, with no fault. Two apps were built from one artifact. One file moved the first app on, or purged it, and the next deployed the second with the old release, without carrying it. That cost a journey back and another out.

**Cause.** A report lists releases for the whole cluster, and `Pair.Retains` looked only at the one app's intents for a word to delete it.

**Fix.** A file has such a release unless the cluster keeps it for the app itself, since the other app may move on during the journey. The links send it if every other app that has it has been told to let it go. An app that only hopes to borrow it too does not count, as the fix's tester showed.

**Cost.** A second app's first export carries a release that the cluster may have.

**Test.** `TestAReleaseThatOnlyAnotherAppKeepsIsNotCountedOn`.
