# With own artifacts, a hotfix timed out and a dry run took minutes

**Found by** the tester of the fixes for wide fleets. With an artifact for each of 1,500 sites, `--hotfix running` exited with 1 after 30 s. A dry run to 200 took 58 s, where the deploy took 3.6.

**Cause.** Both compared each artifact with every cluster's release. `onItsClusters` passed over any submission with a hotfix. A dry run's answer named one list of bases for all its artifacts, and the client asked about each pair.

**Fix.** A hotfix's releases are shown only their own clusters too. A dry run's answer has `ownBases`, with each artifact's.

**Cost.** None. A client or a ground on 4.0 is as slow as before.

**Tests.** `TestAHotfixOfOwnReleasesIsMeasuredOnlyAgainstWhatEachClusterHas`, `TestADryRunNamesTheBasesOfEachOwnRelease` and `TestADryRunComparesAnOwnArtifactOnlyWithItsClustersReleases`.
