# A changed schedule started a run at once

**Showed** to the tester of the core: a daily job that was moved to a time which had passed that day ran as it was deployed.

**Cause.** The new schedule was counted from the last run, and so seemed to have missed a time.

**Fix.** A schedule counts from when it came into force. A generation with the same schedule keeps that time, so it still makes up for what was missed.

**Cost.** A time of the old schedule that is still owed when it is replaced is not made up for. If the leader dies just as the change settles, or the log is lost then, the count is from the last run as before.

**Tests.** `TestANewScheduleMakesUpForNoTimeFromBeforeIt`, `TestANewGenerationMakesUpForATimeOfTheSameSchedule`.
