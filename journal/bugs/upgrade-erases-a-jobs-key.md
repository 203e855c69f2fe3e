# An upgrade from 3.0 erases a key that a chart's Job wrote

**Found by** a tester of upgrades, on real processes. In a run before the fix the key stayed, and the crew's scaling was undone.

**Cause.** An object without `lodestar/filled` was outdated for any generation that fills in references, so the upgraded agent applied the whole chart again.

**Fix.** [The same](filled-env-is-not-reverted.md): only a later generation or a revert looks at the mark. An upgrade of Lodestar rewrites no object.

**Test.** `TestWhatChartsDo/references`.
