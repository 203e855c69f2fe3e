# A repeated deploy was refused once a cluster had been relabelled

**Found by** a tester of the fix that keeps a file's waves under `--cluster`. That fix caused half of it.

**Cause.** `deploy` chooses its waves and its artifacts by the clusters' labels, and the ground told requests apart by what had been chosen.

**Fix.** The command also sends a hash of what it chose from, and the ground knows a repeat by either. Told that the id is used, it asks once more without the file's waves, as 3.0 would have.

**Cost.** With `--request-id`, `deploy` reads every entry of `artifacts`, and not only those that a target needs. Below level 3 nothing changes, since a replica of 2.0 would not store the hash.

**Tests.** `TestADeployWithItsFilesWavesCanBeRepeatedOnceTheCanaryIsRelabelled`, `TestADeployOfArtifactsCanBeRepeatedOnceNoClusterHasItsLabel`. `TestKnownBugBelowLevel3ADeployCanBeRepeatedAfterARelabelling` shows what is left.
