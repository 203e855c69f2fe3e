# An open `rollout-failed` alert hid the app's later troubles

**Found** by the fourth tester of the clients (find 7), on real processes. Nothing was posted when the reverted app went down, or when the next generation failed too.

**Cause.** An app had one trouble on each cluster, and a failure came first. An alert was known by its kind and subject alone.

**Fix.** A failed generation's app also gets `app-degraded` or `job-failed`, for the release that serves. `rollout-failed` and `rollout-stuck` carry their generation. Another generation's ends the alert and begins a new one, in one command.

**Cost.** One more field in an alert. A held failure that leaves replicas down raises two alerts. A failed upgrade of Lodestar still raises one.

**Tests.** `TestAFailuresAlertHidesNoLaterTrouble`, `TestAnotherGenerationsAlertEndsTheOneBefore`, `TestAnotherGenerationsFailureIsNews`.
