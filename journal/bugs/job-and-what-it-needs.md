# A job was misled about the apps that it needs

**Found by** the tester of the core, with no fault.

| Seen | Cause | Fix |
|---|---|---|
| A running job or hook kept a dead address in `$LODESTAR_SERVICES` | The lists were kept current only on machines with an instance | Also where a hook or a run is open |
| A scheduled job ran, and succeeded, after an app that it needs was removed | An app with no version was passed over, as another job is | The run waits |

**Cost.** A job whose `needs` names a removed app runs no more until that returns, or the job is deployed without it. Status and an alert [say so](job-with-no-machine.md).

**Tests.** `TestARunningJobIsToldThatAnAppHasGone`, `TestAScheduledJobWaitsForAnAppThatWasRemovedAndSaysSo`.
