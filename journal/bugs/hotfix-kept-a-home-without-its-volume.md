# A hotfix kept the old `HOME` and dropped its volume

**Found by** a tester of the fixes, with no fault. What the app wrote there was gone at its next start.

**Cause.** The check took the inherited `HOME` for one that the file had chosen.

**Fix.** Such a hotfix is refused.

**Cost.** None.

**Test.** `TestAHotfixMayNotDropTheVolumeOfTheHomeThatItKeeps`.
