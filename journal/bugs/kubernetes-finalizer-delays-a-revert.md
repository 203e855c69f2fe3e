# A slow finalizer keeps a failed release's workloads for a while

**Suspected** by the last tester of the fixes, and measured on a real control plane. A failed release had added a Deployment, and a custom object whose finalizer never ran. The good version was healthy without waiting, and the Deployment was pruned 110 s later, with the default deadline of 5 minutes (one run).

**Left as it is.** That is the third of the deadline that [finalizers get](kubernetes-pruned-before-proof.md), and the wait for the next try. Nothing says which workload is an object's operator. Pruning it first would leave the object, and whatever it stands for, for good. The manual gives the bound.

**Test.** `TestKnownBugsOfAKubernetesRollout`: `finalizer`.

**Since then,** [the runtime has been rewritten](../kubernetes-plan.md), which says what became of all that is left open here.
