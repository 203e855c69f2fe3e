# A new plan made the ground forget a missed window

**Showed** among the known issues. If a plan left out a past window before its report was overdue, `cluster-overdue` waited for the next missed one.

**Cause.** When a report was due was worked out from the plan in force alone.

**Fix.** Each new plan is saved with how far the earlier ones should have brought each awaited report. It is due by the new plan from there.

**Cost.** One route search for each cluster that has been silent for an hour, when a plan is applied. It needs the ground at level 3.

**Test.** `TestAMissedWindowThatLaterPlansDropMakesAReportOverdue`. `TestKnownBugBelowLevel3AMissedWindowThatTheNextPlanDropsMakesAReportOverdue` shows what is left.
