# A queue that had drained its directory was given an old dump

**Found by** a reader of the manual's exceptions, and shown on real processes. After one crash it carried out three orders again. A database with a volume started empty instead, and its next dump displaced the last good one.

**Cause.** A directory that had lost all its files counted as a lost one, though it was the same directory.

**Fix.** A replica with a `restore` waits with `data-in-doubt`. The disk does not say who deleted the files, and either guess does harm.

**Cost.** Such a replica needs `data discard` to be restored, or `data adopt` to start empty.

**Tests.** `TestAReplicaWhoseDirectoryWasEmptiedLoadsNoDumpUnasked`.
