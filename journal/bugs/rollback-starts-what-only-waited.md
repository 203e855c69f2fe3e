# A rollback went forward to a release that had only waited

**Found by** a tester of the core, on real processes.

**It showed** with v1 running, and v2 and v3 waiting. `rollback` started v2, and ran its migration. What had held v2 was a freeze that was lifted since, a freeze too near for its hook, or, for Files, their user's window or hold. `queue cancel --break-freeze` likewise let v2 into a freeze that had replaced another. Both did, and so did a hotfix, if v2 had begun, changed nothing, and waited for the calendar again.

**Cause.** `mayWait` and `untimely` had their own, shorter idea of the calendar than the cluster. And a lifted freeze left no trace.

**Fix.** Both take the work and the window from where the forecast does, which now gives Files their user's window. A cluster's stored calendar keeps the last 16 freezes that have left it. Files that no user was given, since the crew held all, do not count as having run. Nor does a generation that waits again, which reports mark with `NoteUntimely`.

**Cost.** One more key in the stored calendar, which 4.0 skips.

**Tests.** The search's family `calendar`, and `ledger/barred_test.go`.
