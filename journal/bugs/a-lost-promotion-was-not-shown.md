# Status said that a wave was shut, which a lost promotion had opened

**Found by** a tester of the operator's tools.

**Cause.** Only a paused step was compared with the revision that its cluster reports.

**Fix.** A queued one is too, and status says that it waits for no other cluster.

**Cost.** None.

**Test.** `TestAWaveThatALostPromotionOpenedIsNotSaidToWait`.
