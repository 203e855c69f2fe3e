# A fix of unknown base replaces newer code

**Found by** the author of an earlier fix, as a gap in it. **It is still open.**

**Cause.** A release does not say what it was built on. Take a cluster that has reported release 2, and a fix that is as near to release 1 as to 2, as when each build renews a whole program. If the fix was built on 2, it must replace 2. If it was built on 1, it must not. The ground has the same measures and the same command in both. A refusal would stop every urgent fix of such a program that lacks `--built-on`, so no change was made.

**Tests.** `TestKnownBugAFixOfUnknownBaseReplacesNoNewerCode`.
