# A file that was handed over again counted twice towards `keep`

**Found by** the simulator, and shown on real processes by a tester. After a machine's disk was put back, the ground deleted two of the four files that it was to keep.

**Cause.** `trim` added up the crates' counts of files.

**Fix.** The ledger has the ids of the files of each crate whose box has a `keep`, and `hasNewer` counts each id once.

**Cost.** Nine bytes in the ledger for each such file.

**Tests.** `TestAFileThatIsHandedOverAgainCountsOnceTowardsKeep`, which was a known bug's.
