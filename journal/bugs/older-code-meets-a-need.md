# Older code under a higher number met a need

**Found by** a tester of what runs and when, with no fault. A failed backend was scaled on its old release, or a much older release was deployed again.

**Cause.** A need that a deploy kept was replaced by the needed app's newest number. And a release counted as old only while its cluster still had it.

**Fix.** A kept need moves only to a generation that meets it. The ledger remembers the names of an app's last 64 releases.

**Cost.** Up to 600 bytes for each app.

**Tests.** `TestOlderCodeUnderAHigherNumberEndsNoWait`, `TestAReleaseThatItsClusterHasDeletedIsStillOld`.
