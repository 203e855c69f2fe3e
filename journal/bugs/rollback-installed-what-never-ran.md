# A rollback in a freeze installed a release that had never run

**Found by** a tester of gates, with no fault. Two deploys waited in a freeze, and `rollback --break-freeze` started the first.

**Cause.** `effects` took every deploy that was neither paused nor staged to have come into effect.

**Fix.** A rollback passes over a deploy that the calendar, the crew or its group held until the next one replaced it. `Step.Barred` keeps what a report said of that. A hold or a group counts only by such a report: seed 23198 had a rollback refused for a hold that had long ended, and a tester had one skip a release that had run. A cancellation with `--break-freeze` keeps that leave only if its deploy may have begun, and then passes over them too. The model found those instances once it drew freezes.

**Cost.** A rollback is refused where only such deploys came before.

**Test.** `TestAnOldReportOfAHoldBarsNoLaterDeploy`, `TestARollbackPassesOverWhatWasReportedBarred`, `TestRollbackAndCancelAgreeWithANaiveModel`. The lab's scorer demanded the old target under a hold. It now takes the one that the ground named, if all that was passed over waited under a hold and never began; the saved case 26782 has that.
