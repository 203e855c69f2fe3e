# A probation lost its fallback with the cluster's disks

**Found by** a reader of the manual's limits, and shown by a tester. The release then failed, and crashed on for good.

**Cause.** The ground told an emptied cluster that the release on probation was its last good one. Only for Files did it name the fallback.

**Fix.** It names the fallback for any app.

**Cost.** If the release had passed unknown to the ground, a later failure goes back one release further.

**Tests.** `TestAnEmptiedClusterIsToldTheFallbackOfAProbation`.
