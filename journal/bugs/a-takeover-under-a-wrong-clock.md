# A takeover under a wrong clock repeated a run, or skipped an hour of them

**Showed** to a tester of the core. A standby whose clock was half an hour slow took over, and repeated a daily job. After a takeover under a clock that was 100 minutes fast, a job later made no run for an hour.

**Cause.** No time of a schedule before an override is run, since the lost keepers may have seen to it. The override was dated by the clock of that moment, and the date stayed once the clock was right.

**Fix.** A controller also counts the time since it learned of the override, and dates it by the present clock (`givenUpAt`).

**Cost.** That count is only in memory. A controller that restarts between a slow clock's override and its correction can still repeat a run that was never reported. The ground's answer names the last that was. A run that was made under a clock less than an hour fast still counts for the times that it read.

**Test.** `TestATakeoverUnderASlowClockRepeatsNoRun` and `TestAJobKeepsItsScheduleAfterATakeoverUnderAFastClock`.
