# An old takeover was dated anew at each start

**Showed** to a tester of the fixes to sites. Long after a takeover under a fast clock, a run that fell due in a power cut was not made up for. Nor was one that fell due in a restart just after a takeover.

**Cause.** [The fix for wrong clocks](a-takeover-under-a-wrong-clock.md) dated an override that lay ahead at the moment when the controller learned of it, also one that the ground had long answered.

**Fix.** Such a date is disregarded once the ground has answered. A fresh override keeps the age that it had when the controller learned of it.

**Cost.** None.

**Test.** `TestAMissedRunIsMadeUpLongAfterATakeoverUnderAFastClock` and `TestARestartJustAfterATakeoverSkipsNoRun`.
