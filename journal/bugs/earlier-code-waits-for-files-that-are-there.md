# A commit that put back earlier code waited for ever

**Found by** a tester of the fix for [pairing](code-runs-on-another-commits-files.md). It took a lost log, or an upgrade from 3.0.

**Cause.** Such code awaits the present Files, and is left out of them. It was taken for code whose own Files had been skipped.

**Fix.** Only code that awaits earlier Files than the present ones is withheld. This code gets the Files from before the change, as in 3.0.

**Cost.** None.

**Tests.** `TestACommitThatPutsBackEarlierCodeRunsItOnTheEarlierFiles`.
