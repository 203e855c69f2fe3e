# A fix of a promoted release took the canary back to older code

**Found by** a tester of gates, with no fault. Version 1 was promoted as generation 3 while the canary ran version 2, and the fix named generation 3.

**Cause.** Releases of different clusters were ordered by their generations' numbers.

**Fix.** A release goes by the first of the app's last 32 generations that brought it anywhere.

**Cost.** None.

**Test.** `TestAFixOfAPromotedReleaseReplacesNoNewerCode`.
