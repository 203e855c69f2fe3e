# A commit for the canary alone left the later waves on the old release for good

**Found by** a tester of pipelines, with no fault. One commit sent a release in waves. The next changed only the canary's `replicas`, or mended the canary's own setting. The release ran there, the later sites stayed halted, and each `apply` said `unchanged`.

**Cause.** `compare` took a generation that was saved for one that would run, although its canary had skipped or failed it.

**Fix.** `Difference.Queued` says which clusters wait behind which. `apply.Carry` gives them the new generation with their canary, in the same waves, and does so too if a wave is already shut for good. A required generation gives way to one with the same release. A job with no schedule whose cluster may have opened its own wave is sent again only once the wave is known to be shut, so it does not run twice.

**Cost.** The waiting clusters get one more intent, and no more bytes.

**Test.** `TestACommitForAnEarlyWaveTakesAlongThoseThatWaitForIt`, `TestApplySendsAgainWhatAWaveCanNeverLetBegin`.
