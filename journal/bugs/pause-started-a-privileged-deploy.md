# A pause started a privileged version that a cancellation could not

**Found by** a tester of the fixes, with no fault. A team paused the deploy that had replaced it before it ran.

**Cause.** A pause checked no rights against what begins in its place.

**Fix.** It checks the privilege of that generation. `resume`, `promote`, `waive` and `break-freeze` were not changed.

**Cost.** Below level 3 it is not checked, since replicas of two versions would disagree.

**Test.** `TestAPauseLetsNoPrivilegedDeployBeginInItsPlace`.
