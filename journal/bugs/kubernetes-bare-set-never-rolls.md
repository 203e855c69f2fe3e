# A bare ReplicaSet's upgrade was running while its pods were the old ones

**Found** by the fourth tester of the clients (find 4). `restart` did nothing either, and a ReplicationController got no `env` or `secrets`.

**Cause.** Only the count of available pods was checked, and no controller replaces such a set's pods.

**Fix.** From its first change, the template carries a digest of itself. At first it always did, which deleted the pods that 7496711 had left (the tester of this fix, find 4), and a set that was not waited for never rolled (find 3). The instance deletes pods with another: the unready at once, and the rest one at a time while all are available. It does the same for a set that it gives back. Refusing the change, or replacing the set, would also have hit each move to another machine, which changes the images' address.

A set that had been unready since Lodestar's upgrade then ignored `restart` (the tester of that narrowing, find 3), so a new restart mark now counts as a change there too.

**Cost.** A list of pods at each check of such a set, which the kubeconfig must be able to list and delete. There is no surge, so a set of one is down while it rolls. A dry run for each apply until then. Pods that 7496711 left outdated stay until the next change or restart. A ReplicationController's roll at Lodestar's upgrade if the app's last generation changed nothing in Kubernetes.

**Test.** `TestASetThatNoControllerRolls`.
