# After a loss of disks, the only instance was stopped before its replacement had arrived

**Who found it.** `lab sim --draw 1 --seed 86201724`, traced by a tester of 4.0.

**How it showed.** A generation succeeded while one computer of two was cut off. The other then lost its disk. At the ground's answer the site stopped the only replica, of the release before, though no computer had the newer one.

**Cause.** `stopLeftovers` stopped whatever a later generation had replaced.

**Fix.** The last instances that serve stay until the site has the good release. One that has failed, or was rolled back, still stops at once.

**What it costs.** The older release runs for one transfer longer.

**Test.** `TestTheLastInstanceBelowAFloorWaitsForItsReplacementsRelease`. The seed passes, with no change to its checker.
