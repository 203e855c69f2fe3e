# `backup` counted outboxes' crates among its releases

**Found by** a tester of backups.

**Cause.** A crate is stored as a release, and the label of a backup did not tell them apart.

**Fix.** The label counts the crates, and `backup` prints both numbers.

**Cost.** None.

**Tests.** `TestAnOutboxBringsFilesHomeAsPatches`.
