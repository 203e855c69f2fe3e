# A CronJob's run waited for an image from a machine that had gone

**Suspected** by a tester, and shown on a real control plane: a Job that was made while the app's machine was down kept that machine's address. With `concurrencyPolicy: Forbid` it would keep out all later runs.

**Cause.** Only the pods of the release's own Jobs were [pointed at the next machine](kubernetes-job-in-mid-run.md).

**Fix.** So are those of each CronJob's active Jobs, if the present release has their image.

**Cost.** A list of pods at each check while a run is active.

**Test.** `TestARunThatWasScheduledWhileItsMachineWasDownPullsFromTheNext`.
