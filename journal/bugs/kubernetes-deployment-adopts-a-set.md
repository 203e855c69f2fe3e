# A revert deletes the good ReplicaSet that a failed Deployment has adopted

**Open.** **Found** by the tester of the last Kubernetes mends (find 4). A release replaces a bare ReplicaSet by a Deployment whose selector matches the set's own labels, and fails. The revert leaves no pod, and says that it is blocked. The set was not applied again in four deadlines; why is not known. The other way round, a sound ReplicaSet that replaces a Deployment has no pod until it fails.

**Cause.** The Deployment adopts the set. Pruning does not ask whether an object owns one that stays, so the garbage collector takes the set with it.

**Tried.** Nothing was built: it was found too late for a change to pruning to be tested. Two ways were weighed. Taking the owner off the set first races with the Deployment, which adopts it again. Deleting the Deployment without its dependents leaves the failed release's own set running, in no inventory.

**Meanwhile.** `restart` makes the set again. Give the new workload other labels than the old one's.

**Test.** `TestKnownBugsOfAKubernetesRollout/adopted-set`.

**Since then,** [the runtime has been rewritten](../kubernetes-plan.md), which says what became of all that is left open here.
