# A CronJob's run waited for an image from a machine that had gone

**Suspected** by a tester, and shown on a real control plane: a Job that was made while the app's machine was down kept that machine's address. With `concurrencyPolicy: Forbid` it would keep out all later runs.

**Cause.** Only the pods of the release's own Jobs were [pointed at the next machine](kubernetes-job-in-mid-run.md).

**Fix.** So are those of each CronJob's active Jobs, if the present release has their image.

**Still open.** If the next machine takes over with a release that has another image, the run stays stuck and status does not say so (the tester of the last Kubernetes mends, find 6). Delete its Job. Nothing was built for this, as it was found too late to be tested: the next machine need not hold the old image, and deleting the Job could end work that an init container has begun.

**Cost.** A list of pods at each check while a run is active.

**Tests.** `TestKnownBugARunOfAnEarlierImageStaysStranded`. `TestARunThatWasScheduledWhileItsMachineWasDownPullsFromTheNext`.

**Since then,** [the runtime has been rewritten](../kubernetes-plan.md), which says what became of all that is left open here.
