# A cancellation began in a freeze, on an earlier deploy's leave

**Showed as** seeds 83501935 and 61001231: a generation began during a freeze.

**Cause.** Generation 1 had leave to break freezes, and 2 was cancelled. The ground had no report that 1 had begun, so the cancellation resumed it, with its leave. The cluster had run 1 long before. In the seeds the same release stayed, but had 2 begun, the cluster would have gone back in a freeze with nobody's leave.

**Fix.** The intent says that its leave is only lent. The cluster, which knows, lets it lapse once the resumed deploy or a later one has begun. `rollout break-freeze` makes it the cancellation's own.

**Cost.** A site that runs 3.1 skips the mark.

**Tests.** `TestACancellationBorrowsLeaveOnlyFromADeployThatHasYetToBegin`, and both seeds.
