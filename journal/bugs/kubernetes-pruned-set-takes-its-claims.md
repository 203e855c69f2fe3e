# A failed upgrade destroyed a StatefulSet's claims

**Found** by the tester of the clients (find 9): a release renamed a set that had a host port and `whenDeleted: Delete`, and failed. The revert came back on empty volumes.

**Cause.** The old set was pruned at once, to free its port, and its claims went with it. The usual pruning has the same fault, since a version is ready before it is proven.

**Fix.** Before a rollout prunes a set, its policy becomes `Retain`. Once its controller has seen that, the claims lose their reference to it. They stay in the inventory for a purge. Refusing would have blocked a revert too, whose failed set may hold the port. The tester of the runtimes (finds 2 and 4) then showed that undoing a failed install deleted claims that a removal had kept, and that a failed release's policy blocked the revert from replacing its set. Both now detach the claims too.

**Cost.** Such claims use storage until a purge, although the policy asked otherwise. A kubeconfig that may not list and patch claims cannot prune such a set, or undo its install.

**Test.** `TestWhatIsDeletedAndWhatIsSpared`: `renamed-set`. `TestWhatUndoingAFailureLeaves`: `policy`.

`policy` once hung under load. The tests' kubelet wrote a status by the pod's name, so a broken pod's could land on its successor. With a slowed pull that happened 8 times in 8, and never once the write named the version that was read.
