# A plain removal deleted the claims that a custom object owned

**Found** by reading, and shown on a real control plane: the garbage collector deleted a database's claim with its custom object. Pruning the object did the same.

**Cause.** Only a StatefulSet's claims were kept from their owner's deletion.

**Fix.** Before a custom object is deleted, each claim that it owns gets itself as a second owner, and the app's label, and enters the inventory. Taking the first owner away would race with an operator that puts it back.

The tester of this fix showed that a claim which the object only shared with another owner was labelled, and then purged (find 8), and that one owned by way of another object still went (find 9). So each claim's owners are followed upward, and only one that would go with the object is taken. No claim is deleted while it has an owner that stays. A purge at first left such claims to the garbage collector, which took one that was marked to be kept (find 10); it now goes the same way, and deletes them itself. The next tester (find 2) gave a claim a second owner that went too, a pod or one of the app's objects, and it was deleted. Only an owner that is surely someone else's now makes a claim a shared one.

**Cost.** A list of claims, and a read of their owners, for each such deletion; a kind of owner that cannot be read holds it up for a third of the deadline, and [its claims are then kept](kubernetes-unknown-owner.md). That wait had no end at first, and the same tester (find 4) blocked a revert and a removal with a stranger's broken webhook. Scratch claims of such objects stay until a purge too, and the next install finds the old data. A kubeconfig that may list claims and not patch them cannot delete such an object without a purge. A claim still goes if the operator deletes it, if it is owned by way of a pod, or if the kubeconfig may not list it or read the objects between.

**Test.** `TestWorkAndDataThatAnotherObjectStandsFor`: `owned`, `kept`. `TestAnObjectThatCannotBeRead`: `converted`.

**Checked** by a second reader. `owned` fails if a pod, or one of the app's objects, counts as an owner that stays. `converted` never ends without the bound on the wait. It passed when the owners were read past that bound, which `stranger` in `TestAnAggregatedAPIThatIsDown` now catches.

**Since then,** [the runtime has been rewritten](../kubernetes-plan.md), which says what became of all that is left open here.
