# A leader that froze for 10 s seems to have gone back

**Found by** a tester of upgrades, on real processes. It is open, and no fix has been tried.

`HearFromGround` raises `cluster-went-back`. A held deploy then fails without running its hook, as it does under 3.0. The case was not run without its trigger.
