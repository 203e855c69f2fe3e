# A revert left a workload with no `replicas` as a failed hook had scaled it

**Showed** to a tester of the runtimes, with no fault. The app had no pod, and was called healthy.

**Cause.** Nothing recorded the count from before the upgrade.

**Fix.** An upgrade with Jobs first notes the counts that others gave. A revert, or a later version with no Jobs, raises a lower one to that.

**Cost.** A workload that the crew scales down during a failed upgrade is scaled up again.

**Test.** `TestWhatJobsAndAppsHaveWritten/unscaled`.
