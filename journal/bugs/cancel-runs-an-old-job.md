# `queue cancel` ran a finished job again

**Found by** the tester of the core, with only a delay. Cancelling a job's waiting generation ran the command of the one before it a second time.

**Cause.** A cancellation is a rollback, and a job's command is its hook. A rollback of a canary would have done the same on every later wave.

**Fix.** Such an intent names the generation that it undoes. If that never began on the cluster, and the job that it returns to is not still to come, nothing runs. The generation succeeds if that job had, and otherwise fails and says so. Only the cluster can know this, since a report may be hours behind.

**Cost.** One more field in those intents. 7496711 has no jobs.

**Tests.** `TestCancellingAJobThatNeverBeganRunsNoEarlierOneAgain`, `TestARollbackRunsAJobThatHasNotRunOrThatALaterOneFollowed`, `TestTheCancellationOfAJobNamesWhatItUndoes`.

**The fix's tester broke it.** With a deploy queued, `rollback --to` an older job failed, though a later one had run. It now fails only where the job that it returns to is the one that has just failed (`TestARollbackPastAJobThatRanRunsItsOwnThoughALaterOneWasQueued`).

## A second rollback left the job unrun

**Found by** a later tester of the core. A job had failed, and `rollback` was given twice between contacts. The earlier job did not run, and the generation was called a success. A rollback, a deploy and its cancellation did the same.

**Cause.** The last intent named only the generation just before it, which never began. The first rollback, which would have run the job, was superseded.

**Fix.** The intent also names the generations that such unsettled returns undo. If the cluster is at one of those, and that is not the job itself, the job runs.

**The fix's tester broke it.** At first only the oldest was named, and any generation from there on counted. So a cancellation ran the job on a cluster that had passed over an earlier one (`TestACancellationRunsNoJobForAnEarlierOneThatTheClusterHasPassed`).

**Cost.** One more field, only in an intent that follows an unsettled return.

**Tests.** `TestAReturnThatSupersedesARollbackRunsItsJobOnce`, `TestAReturnToAJobNamesWhatTheOnesThatItMaySupersedeUndo`.
