# A plain removal deleted the claims that a custom object owned

**Found** by reading, and shown on a real control plane: the garbage collector deleted a database's claim with its custom object. Pruning the object did the same.

**Cause.** Only a StatefulSet's claims were kept from their owner's deletion.

**Fix.** Before a custom object is deleted, except by a purge, each claim that it owns gets itself as a second owner, and the app's label, and enters the inventory. Taking the first owner away would race with an operator that puts it back.

**Cost.** A list of claims for each such deletion. Scratch claims of such objects stay until a purge too, and the next install finds the old data. A kubeconfig that may list claims and not patch them cannot delete such an object without a purge. A claim still goes if the operator deletes it, if it is owned by way of another object, or if the kubeconfig may not list it.

**Test.** `TestWorkAndDataThatAnotherObjectStandsFor`: `owned`.
