# A changed schedule started a run at once

**Showed** to the tester of the core: a daily job that was moved to a time which had passed that day ran as it was deployed.

**Cause.** The new schedule was counted from the last run, and so seemed to have missed a time.

**Fix.** A schedule counts from when it came into force. A generation with the same schedule keeps that time, so it still makes up for what was missed.

**Cost.** A time of the old schedule that is still owed when it is replaced is not made up for.

**Tests.** `TestANewScheduleMakesUpForNoTimeFromBeforeIt`, `TestANewGenerationMakesUpForATimeOfTheSameSchedule`.

## It still did if the leader died as the change settled
**Found** while making that fix, by reading. A test then showed it, and the same if the log was lost.

**Cause.** The keepers record an outcome before the log does, and only the log had the time. The next leader learnt that the generation had settled, and counted from the last run.

**Fix.** The keepers' record of the outcome carries the time, at the cost of two numbers in a job's value.

**Test.** `TestANewScheduleStartsNoRunThoughTheLogLosesItsSettling`.
