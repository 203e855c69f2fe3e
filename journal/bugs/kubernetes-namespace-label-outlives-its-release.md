# A failed release's label on a Namespace blocked its revert

**Found** by the third tester of the clients (find 4). A release gave its Namespace a Pod Security label that its pods broke. The good release had no such manifest, so the label stayed, and refused its pods too.

**Cause.** A Namespace is in no inventory, and nothing undid what was applied to it. An empty apply would not do: it would drop a label that the release had only changed, and those of earlier good releases.

**Fix.** The inventory keeps a history of what each label and annotation was before the app changed it, and of when each of the last 33 versions was ready. A version gets back the values that it was last ready with, and any other those from before the versions that never were. What someone else has set since is left.

The first fix went by the list of good versions, and forgot what it had restored. The tester of these fixes (find 2) undid a rollback, which cuts that list: the labels of every good release were stripped, and the revert could not bring them back. So the history has its own list, and a restore is noted like any other change.

**Cost.** A read of each Namespace and a write of the inventory in each rollout. The kubeconfig must be able to read the Namespace, or the log says that no revert will restore it. What 7496711 applied is not undone, and a rollback to a version that never ran here keeps the labels of those that were ready.

**Tests.** `TestANamespaceGetsItsLabelsBack`, `TestTheHistoryOfNamespacesIsBounded`.
