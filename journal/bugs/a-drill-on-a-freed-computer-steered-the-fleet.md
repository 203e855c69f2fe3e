# A drill on a freed computer steered the fleet

**Showed** to a tester of the ground's durability. The clusters then ignored the real ground.

**Cause.** One address in common with the backup made it the real ground.

**Fix.** It takes two of the three.

**Cost.** A real restore on two new addresses needs `--move-ground`.

**Test.** `TestAGroundThatSharesOneComputerWithItsBackupIsADrill`.
