# A dump from before a purge was loaded after a loss of disks

**Found by** a developer, by reading, and then shown in a test. The cluster lost its disks before the ground had heard of the purge, and the dump was in the box of another app.

**Cause.** A purge that is repeated after a loss got no date, since it may have run long before. No date counted as no purge.

**Fix.** It gets the time by which it has surely run. A dump from before that is neither loaded nor passed over: the replica waits with `data-in-doubt`.

**Cost.** A person must decide, also about a dump that was made after the purge.

**Tests.** `TestAPurgeKeepsItsDateThroughALossOfEveryDisk`.
