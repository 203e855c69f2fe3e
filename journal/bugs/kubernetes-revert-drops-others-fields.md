# A revert drops a field that the failed release had taken from someone else

**Found** by reading, and shown on a real control plane: the crew had put a key in the app's ConfigMap, a release set that key too and failed, and after the revert the key was gone. **It is open.**

**Cause.** An apply takes over each field that it names, and the next one drops those that it does not name. Only replicas, and objects that are given back, are restored.

**Tried, and undone** (0ab8baa). Others' fields were noted in a Secret before each apply, and set again after a revert. Its tester (find 6) had the crew change the image of a container that a release had added. A rollback past that release then brought the container back with only its image, and no later deploy removed it. Managed fields say who last set a field, and not whether a release first brought it, so a narrower rule could also bring back what a rollback should drop.

**Test.** `TestKnownBugsOfAKubernetesRollout`: `taken-field`.

**Since then,** [the runtime has been rewritten](../kubernetes-plan.md), which says what became of all that is left open here.
