# `site revert` of a new schedule started a run at once

**Found by** the tester of the controller's fixes. The old schedule's time had passed while the new one was in force, and was made up for.

**Cause.** Whether the schedule had changed was judged against the good version, which the revert had already put back.

**Fix.** A schedule that returns after another was in force counts from then. It cost nothing.

**Test.** `TestTheCrewsRevertOfAScheduleStartsNoRun`.
