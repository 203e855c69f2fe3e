# A revert dropped a field that the failed release had taken from someone else

**Found** by reading, and shown on a real control plane: the crew had put a key in the app's ConfigMap, a release set that key too and failed, and after the revert the key was gone.

**Cause.** An apply takes over each field that it names, and the next one drops those that it does not name. Only replicas, and objects that were given back, were restored.

**Fix.** Before a new version is applied, the fields of others that it names are noted in a Secret beside the object. A revert or rollback that drops one then sets it again, under another manager's name, unless someone has set it since. That is a second write, so that no refusal of it can keep the good release away.

**Cost.** A Secret for each such object, and a field in the inventory. The field is absent between the two writes, so a workload may begin one more revision. A later deploy that lacks the field still drops it for good, and so does a replacement. Claims, volumes, definitions, hooks, Jobs and bare Pods are not covered, nor a port whose manifest leaves out its protocol.

**Test.** `TestARevertReturnsTheFieldsThatOthersHadSet`.
