# A restore under a slow clock numbered a deploy too low

**Showed** in the manual's own limits, and then on real processes. The saved deploy never ran.

**Cause.** Numbers follow the clock at the vouching, and an earlier restore had given out higher ones.

**Fix.** In part. If the clock is behind the backup's own entries, nothing is saved until a cluster has reported. A clock that is between the backup and the lost vouching still looks right.

**Cost.** Such a ground waits for one report, or for `keys resume`.

**Test.** `TestAGroundThatIsRestoredUnderASlowClockNumbersNothingUntilAClusterReports`.
