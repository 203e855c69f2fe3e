# A fix of one large program replaced newer code than it was built on

**Found by** a drawn seed, and kept as a known issue. The upgrade had been reported, and another was on its way.

**Cause.** The base was chosen by shared chunks, and a small change to a program renews them all.

**Fix.** Where the chunks tie, the ground estimates a patch from each release. An earlier one is the base if its patch is under half the size. A fix that shares no bytes with either still gives no sign, and stays a known issue.

**Cost.** Such a submission reads the fix once for each tied release, of at most eight.

**Test.** `TestAFixOfOneLargeProgramIsToldByItsPatches`.
