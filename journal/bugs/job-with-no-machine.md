# A scheduled job missed every run in silence

**Found by** the tester of the core. With its machines drained, status showed the last run's success, and there was no alert.

**Cause.** A cluster gives a cause when fewer replicas are healthy than are wanted, and a job wants none.

**Fix.** Between runs, the report gives what would block a rollout of the job, or the needed app that is gone. The ground raises `job-failed` for it.

**Cost.** The alert comes when no run can start, which may be before one is due.

**Tests.** `TestAScheduledJobWithNoMachineSaysSo`, `TestAJobThatCannotStartRaisesAnAlert`.
