# A restored ground could not raise its relay for an hour, and kept secrets suspended

**Found by** a tester of restores, with a backup from before the levels were raised.

**Cause.** In a long contact a relay repeats its inventory once an hour. Without one it stayed at level 2, and no site can be asked for revocations through such a relay.

**Fix.** A relay takes a new inventory at the first notice of each new epoch of the ground.

**Cost.** One inventory. Sites behind a relay that still runs 2.0 cannot be asked, and it takes `keys resume` if they are all that there are.

**Test.** `TestARelaySpeaksAtOnceToAGroundThatWasRestored`.
