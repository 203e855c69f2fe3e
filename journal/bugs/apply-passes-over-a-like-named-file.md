# `apply` passed over an app file whose name began like an own artifact's

**Found by** the tester of stacks. `uplink-monitor.yaml` was not deployed beside `artifact: uplink-$(LODESTAR_CLUSTER)`, and `apply` exited with 0.

**Cause.** The cluster's name was matched by `*`.

**Fix.** Only the paths of the fleet's clusters hide an app file.

**Cost.** One more request, for a directory with such a path.

**Test.** `TestOnlyAClustersOwnArtifactHidesAnAppFile`.
