# An open `rollout-failed` alert hid the app's later troubles

**Found** by the fourth tester of the clients (find 7), on real processes. Nothing was posted when the reverted app went down, or when the next generation failed too.

**Cause.** An app had one trouble on each cluster, and a failure came first. An alert was known by its kind and subject alone.

**Fix.** A failed generation's app also gets `app-degraded` or `job-failed`, for the release that serves. `rollout-failed` and `rollout-stuck` carry their generation. Another generation's ends the alert and begins a new one, in one command.

**Cost.** One more field in an alert. A held failure that leaves replicas down raises two alerts. A failed upgrade of Lodestar still raises one.

**Tests.** `TestAFailuresAlertHidesNoLaterTrouble`, `TestAnotherGenerationsAlertEndsTheOneBefore`, `TestAnotherGenerationsFailureIsNews`.

## `rollout-stuck` hid that the app was down

**Found by** the tester of that fix (find 5), on real processes. A dead app's `app-degraded` was even posted as resolved. Also, an ordinary revert posted `rollout-stuck`, and a held failure's alert could give the old release's crash as its cause.

**Cause.** No app that was rolling out counted as serving. Any note on a rollout counted as stuck, and a revert has one. A held failure's cause was left out while any instance of it was failing.

**Fix.** An app that has run gets `app-degraded` beside `rollout-stuck`, whose note gives the crash. An open one outlasts a rollout until the instances are back. Reports mark a revert, which raises `rollout-failed` from its start. A held failure's note keeps the cause once another instance ails.

The next tester found that this called two healthy apps down: any with a stuck rollout on a cluster of 7496711, which counts no old instances, and a job that had returned to its last good release. Neither begins the alert now (`TestAStuckRolloutCallsNeitherAJobNorAnUncountedAppDown`).

**Cost.** One more field in a report during a revert. A site on 7496711 lacks it, so its reverts still raise `rollout-stuck`. A stuck rollout that adds replicas counts as degraded.

**Tests.** `TestARolloutHidesNoAppThatIsDown`, `TestANoteHidesNeitherACrashNorACause`.
