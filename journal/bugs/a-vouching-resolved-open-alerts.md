# A vouching resolved the alerts that were open

**Showed** to a tester of restores. The webhook was told "resolved" of an app that was still down.

**Cause.** A vouching clears the reports, and the alerter ended whatever it no longer found.

**Fix.** An alert that came of a report stays open until that cluster has reported again.

**Cost.** None. An alert that began after the backup is still never ended, since nothing records it.

**Test.** `TestOnlyAFreshReportEndsAnAlertThatAReportBegan`.
