# A failed release's label on a Namespace blocked its revert

**Found** by the third tester of the clients (find 4). A release gave its Namespace a Pod Security label that its pods broke. The good release had no such manifest, so the label stayed, and refused its pods too.

**Cause.** A Namespace is in no inventory, and nothing undid what was applied to it. An empty apply would not do: it would drop a label that the release had only changed, and those of earlier good releases.

**Fix.** Before a Namespace is applied, the inventory notes what each label and annotation that will change was, and for which version. A rollout first restores those of versions that were never ready, or that it goes back past, unless someone else has set them since.

**Cost.** A read of each Namespace and a write of the inventory in each rollout. The kubeconfig must be able to read the Namespace, or the log says that no revert will restore it. What 7496711 applied is not undone.

**Test.** `TestANamespaceGetsItsLabelsBack`.
