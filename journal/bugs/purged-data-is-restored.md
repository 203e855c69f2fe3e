# A new install after a purge loaded the purged data

**Found by** a reader of the manual's exceptions, and shown on real processes.

**Cause.** Only the purge of the box's own app hid a crate from a restore.

**Fix.** The keepers note when a purge began, and no file that was put in the box before that is loaded.

**Cost.** A field in the keepers' value. A cluster that loses every keeper forgets that time. To load an old dump on purpose, it must be put in the box again.

**Tests.** `TestNoDumpFromBeforeAPurgeIsLoaded`.
