# A commit for one later site took a release past its canary

**Found by** a tester of pipelines, with no fault. While a release waited for its canary, a commit changed a later site's `replicas`, or added a site. The release started there at once.

**Cause.** `apply` kept in the waves only the clusters that differed.

**Fix.** An unproven cluster of an earlier wave stays in it, as `Waves.Standing`. It gets no generation, so nothing restarts there, and the one that it has speaks for it.

**Cost.** Such a wave is opened only by the ground, not by the canary's word over the relays. A new site waits for a canary that is away.

**Test.** `TestACommitForALaterWaveStillWaitsForTheCanary`, `TestANewTargetWaitsForTheCanarysProbation`.
