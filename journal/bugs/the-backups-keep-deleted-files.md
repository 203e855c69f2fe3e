# A restored ground deleted files by a `keep` that had been raised

**Found by** a tester of the operator's tools. Six of eight files were deleted as they came home.

**Cause.** The `keep` in force was read from the ledger's steps, though a later generation was lost.

**Fix.** Nothing is deleted while the cluster is unheard since a restore, or a lost generation is later than the box's last success.

**Cost.** Such a box grows until its app is deployed again.

**Test.** `TestTheBackupsKeepDeletesNothingWhileALostGenerationMayHaveRaisedIt`.
