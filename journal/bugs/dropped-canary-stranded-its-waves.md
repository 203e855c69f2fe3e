# A commit that dropped a silent canary left the later waves waiting for it

**Found by** a tester of the fixes to commits, with one site down. `apply` said `unchanged`.

**Cause.** A canary outside the targets was given up only once it had reported a newer generation.

**Fix.** If a commit saved the waves, and no other set has that canary, the sites that wait get the release again in the file's present waves.

**Cost.** None.

**Test.** `TestACommitThatDropsTheCanaryLetsTheRestGoOn`.
