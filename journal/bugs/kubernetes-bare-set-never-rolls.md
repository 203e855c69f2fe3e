# A bare ReplicaSet's upgrade was running while its pods were the old ones

**Found** by the fourth tester of the clients (find 4). `restart` did nothing either, and a ReplicationController got no `env` or `secrets`.

**Cause.** Only the count of available pods was checked, and no controller replaces such a set's pods.

**Fix.** The template carries a digest of itself. The instance deletes pods with another: the unready at once, and the rest one at a time while all are available. It does the same for a set that it gives back. Refusing the change, or replacing the set, would also have hit each move to another machine, which changes the images' address.

**Cost.** A list of pods at each check of such a set, which the kubeconfig must be able to list and delete. There is no surge, so a set of one is down while it rolls. Pods from 7496711 have no digest, and roll once.

**Test.** `TestASetThatNoControllerRolls`.
