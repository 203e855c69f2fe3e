# The simulator demanded a second copy just after a retirement

**Found by** drawn seed 61001601. One of a site's two computers was retired at 6,465 s, and a file left its folder with one copy at 6,471 s, as it may on a site of one computer.

**Cause.** The check learnt of a retirement by the ground only at its next look, at 6,480 s.

**Fix.** It also asks the leader who is retired when it judges a file. The product did not change.

**Test.** The saved seed, in `TestTheSavedCasesKeepThePromises`.
