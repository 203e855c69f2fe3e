# A hotfix gave a stateful container a HOME that was not kept

**Found by** a tester of containers and Kubernetes.

**How it showed.** The new image set `HOME`, so its file dropped `env.HOME`. `--hotfix running` put that on the old image, and all that it wrote was lost.

**Cause.** Only the new image was checked.

**Fix.** The old `env.HOME` stays if the file has none. The ground checks another `user` or other `volumes` against the image that each cluster last reported.

**Cost.** None.

**Test.** `TestAHotfixKeepsAStatefulContainersHome`, `TestAHotfixIsRefusedAUserWhoseHomeTheOldImageDoesNotKeep`.
