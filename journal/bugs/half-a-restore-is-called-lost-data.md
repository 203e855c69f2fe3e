# A disk that returned with half a restore was called lost data

**Found by** a developer, as the rest of a fix. The alert advised `adopt` or `discard`, and both would have done harm.

**Cause.** The agent told the controller only that the directory was not the replica's own.

**Fix.** It also tells when the directory is one that the replica had left. The alert then says to mount or unmount the disk.

**Cost.** None.

**Tests.** `TestADiskThatReturnsWithHalfARestoreIsNotServed`.
