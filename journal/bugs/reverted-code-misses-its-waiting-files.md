# Reverted code missed the Files that had waited for it

**Found by** a developer of an earlier fix, as a gap in it.

**Cause.** New Files, a commit of both, and a revert of only the code waited together. The commit's Files superseded the first unsent, and the old code kept those from before all three.

**Fix.** The revert makes the first Files required. Any later generation of the Files waives that.

**Cost.** One more release crosses the link. If it does not fit the quota, or is paused, staged or tied to a third app, it is skipped as before. A pause of it afterwards holds up the later Files too.

**Tests.** `TestRevertedCodeGetsTheFilesThatWaitedBeforeItsCommit`. `TestKnownBugRevertedCodeGetsItsWaitingFilesThoughTheyAreTiedToAnotherApp` shows what is left.

**Since 4.0** such a revert is refused instead, and both tests are gone: see [stamps](../stamps.md).
