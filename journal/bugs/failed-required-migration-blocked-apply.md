# The commit that mended a required migration could never be applied

**Found by** a tester of pipelines, with no fault. The migration had failed on its canary, and waited for its wave elsewhere. The refusal advised `--abandon`, which `apply` did not have.

**Cause.** `apply` had no way to waive.

**Fix.** `apply --abandon`. The waiver stays a person's word, since a required generation is never skipped unasked.

**Cost.** None.

**Test.** `TestApplyReplacesARequiredReleaseThatWaitsForItsWaveOnlyWithAbandon`.
