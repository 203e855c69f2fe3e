# A probation passed on a silent machine's last word

**Showed** in the fault run, was kept as a limit, and was then shown on real processes. A machine was cut off 1.5 s before the end, the release exited from then on, and the next wave got it.

**Cause.** A machine counts as in reach for three seconds after its last word.

**Fix.** Once the judge would pass the release, each machine that runs it is sent an empty order. It passes when all have acknowledged that, and the judge still agrees.

**Cost.** One exchange on the LAN, or the three seconds in which a silent machine is noticed.

**Test.** `TestAProbationPassesOnlyOnAWordFromAfterItsEnd`.
