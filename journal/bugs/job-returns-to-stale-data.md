# A job that became stateful went back to stale data

**Found** by reading, while fixing [the same for services](homes-outlive-a-stateless-time.md). A job was stateful, moved while it was not, and was made stateful again. It ran on the machine that it had left. Tests for the fix showed three more of the kind: a job with no schedule, a job that had never been stateful, and a service that became a stateful job with a schedule.

**Cause.** Homes and placement went by running instances, and a job has none. A service's were stopped before the job's home was chosen.

**Fix.** The keepers record the machine on which a job last succeeded, before its claim is closed. While the job is not stateful, its home follows that, and placement prefers it to other machines with data. Homes also follow in the entry that begins the next generation, which may have been waiting for the run. A failed run moves nothing, as a failed deploy of a service does not.

A tester of the fix found that a fetch outranked that machine. One begins elsewhere whenever its agent restarts, so the job still left its data. With no instance anywhere, the latest data now ranks first (`TestAJobStaysWithItsDataAfterAnAgentsRestartBetweenRuns`).

The same tester found that a job's one run was ordered before the old schedule's runs under its number, and so was not recorded (`TestAJobsOneRunCountsAfterThoseOfTheScheduleThatItReplaced`).

**Cost.** One more record with the keepers for each generation of a job, and for each move. One field in the app's value.

**Tests.** `cluster/job_home_test.go`.
