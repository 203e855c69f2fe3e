# A takeover brought back a lifted hold

**Found by** a tester of sites. A hold was lifted while the standby was off. The crew took over, and retired machine 0 before the ground had answered. Deploys then waited for good.

**Cause.** After any change to its controls, a site kept all its holds against the ground's answer.

**Fix.** It keeps only those that the crew has placed or repeated since the override, or that the ground still has. The same goes for a drain, as the next tester showed (`TestATakeoverBringsBackNoDrainThatEndedWhileTheStandbyWasOff`).

**Cost.** None.

**Test.** `TestATakeoverBringsBackNoHoldThatWasLiftedWhileTheStandbyWasOff`.
