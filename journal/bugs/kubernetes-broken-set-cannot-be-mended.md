# No deploy could mend a StatefulSet whose pod crashed

**Found** by the tester of the third pass (find 8): the sound release never reached the pod, and was called failed.

**Cause.** A set's controller replaces no unready pod. The runtime deleted one only if it was of a revision that had been given up.

**Fix.** It also deletes an unready pod of the current revision, while no updated pod is unready.

**Cost.** Such a pod is updated out of its turn, even if it was about to recover. A set that names `RollingUpdate` with no `rollingUpdate` is still held up, since its pod could return as it was.

**Test.** `TestWhatUndoingAFailureLeaves`: `sick`.
