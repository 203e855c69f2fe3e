# `queue cancel` started the old release on migrated data

**Showed** to the second tester of the core. A release migrated, failed and was held. Its fix was staged, and then cancelled.

**Cause.** A cancellation returns to what a rollback would, which passes over failed releases.

**Fix.** A raised ground refuses it there, and names `rollback --to`. An unraised one must decide as 7496711 does.

**The fix's tester broke it** both ways. It refused where a hook had failed or the crew had reverted, so that nothing was held. It missed a held failure behind two staged fixes. It now looks at every step since the one that it would return to. The next tester found that a failed hook does hold something back if the release before is a scheduled job, so that is refused again. That also refused it after a job that runs once, as a reader of the change found. Such a job has no schedule to set going, and the cluster does not run it again, so only a schedule counts now.

**Tests.** `TestACancellationDoesNotUndoAHeldFailure`, `TestACancellationBehindAHeldHookRunsNoEarlierJobAgain`.
