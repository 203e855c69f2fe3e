# A dump from before a purge was loaded, if the purge had run under 3.0

**Found by** a tester of the operator's tools, with no fault. An app that restores from another's box was purged, its site was upgraded, and it was deployed again.

**Cause.** Release 3.0 stores no date of a purge, and drops one that it finds.

**Fix.** An intent with a restore brings the date that the ground has. If it has none, the replica waits for a person. After a site has lost its record, the intent also brings the mark of the box's newest crate, which 3.0 skips in an epoch.

**Tests.** Those in `internal/cluster/restore_told_test.go`, and `TestAnIntentWithARestoreDatesItsPurgeAndMarksItsBox`.
