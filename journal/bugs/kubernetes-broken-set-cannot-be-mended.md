# No deploy could mend a StatefulSet whose pod crashed

**Found** by the tester of the third pass (find 8): the sound release never reached the pod, and was called failed. Reading found that no revert reached a broken pod above a partition either.

**Cause.** A set's controller replaces no unready pod. The runtime deleted one only if it was of a revision that had been given up, and the set had no partition. With `RollingUpdate` and no `rollingUpdate`, the controller makes a deleted pod again as it was.

**Fix.** Any unready pod that would come back in another revision is deleted, [one at a time](kubernetes-revert-deletes-unready-pods.md). Deleting all while no updated one was unready was tried first; the tester of the fifth pass (find 5) showed that this took them all during an election. A set with no `rollingUpdate` gets `partition: 0` before such a deletion. Putting that in every manifest would have overridden a partition that someone else sets.

A deploy deletes none while a new pod is unready or cannot be made: the release may be what ails the old pods, and would spread to all their data. So a release that can be ready on no pod until several have it needs the others deleted by hand. So does a pod from before a handover, which lacks the app's label.

**Cost.** A pod is deleted even if it would have recovered later. The set keeps that partition.

**Tests.** `TestWhatUndoingAFailureLeaves`: `sick`. `TestWhichPodsOfAStatefulSetAreDeleted`: `several`, `unready`, `canary`. `TestWhichPodIsDeletedForAStatefulSet`.
