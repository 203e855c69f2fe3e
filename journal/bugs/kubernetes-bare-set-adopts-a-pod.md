# A new bare ReplicaSet passes its trial on the Pod that it adopts

**Open.** **Found** by the tester of the last Kubernetes mends (find 2). A release moves a bare Pod under a ReplicaSet with the same labels. It is `running` although none of its pods has run. The good Pod is then pruned, and a broken release is not reverted.

**Cause.** Kubernetes gives the set every ownerless pod that matches its selector, and counts that pod as available. A new set's template has no digest, so its pods are not compared with it.

**Tried.** Every set carried the digest at first, which by reading covered this. That deleted the pods that 7496711 had left, and needed rights to pods for every set, so it was [narrowed](kubernetes-bare-set-never-rolls.md). A digest on new sets alone was not tried: it needs those rights too, and would delete the good Pod before the trial.

**Meanwhile.** Give the set a selector that the Pod does not match.

**Test.** `TestKnownBugsOfAKubernetesRollout/adopted-pod`.

**Since then,** [the runtime has been rewritten](../kubernetes-plan.md), which says what became of all that is left open here.
