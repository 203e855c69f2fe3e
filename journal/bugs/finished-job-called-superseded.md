# A job that had succeeded was recorded as superseded

**Found by** the tester of the core, with no fault. If a job's next generation arrived during its run, history called it superseded, and an app that needed it could wait for good.

**Cause.** Its success left the generation `rolling`, and the next one displaced it before it could settle. Only instances protected a rollout that was nearly done.

**Fix.** Such a generation settles as the next one begins.

**Cost.** None.

**Test.** `TestAJobThatSucceededIsNotCalledSuperseded`.
