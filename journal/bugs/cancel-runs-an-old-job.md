# `queue cancel` ran a finished job again

**Found by** the tester of the core, with only a delay. Cancelling a job's waiting generation ran the command of the one before it a second time.

**Cause.** A cancellation is a rollback, and a job's command is its hook. A rollback of a canary would have done the same on every later wave.

**Fix.** Such an intent names the generation that it undoes. If that never began on the cluster, and the job that it returns to is not still to come, nothing runs. The generation succeeds if that job had, and otherwise fails and says so. Only the cluster can know this, since a report may be hours behind.

**Cost.** One more field in those intents. 7496711 has no jobs.

**Tests.** `TestCancellingAJobThatNeverBeganRunsNoEarlierOneAgain`, `TestARollbackRunsAJobThatHasNotRunOrThatALaterOneFollowed`, `TestTheCancellationOfAJobNamesWhatItUndoes`.

**The fix's tester broke it.** With a deploy queued, `rollback --to` an older job failed, though a later one had run. It now fails only where the job that it returns to is the one that has just failed (`TestARollbackPastAJobThatRanRunsItsOwnThoughALaterOneWasQueued`).
