# No deploy could mend a StatefulSet whose pod crashed

**Found** by the tester of the third pass (find 8): the sound release never reached the pod, and was called failed.

**Cause.** A set's controller replaces no unready pod. The runtime deleted one only if it was of a revision that had been given up.

**Fix.** It also deletes the unready pod of a set with one replica.

**Open** for several replicas, and for a set that names `RollingUpdate` with no `rollingUpdate`. Deleting any unready pod while no updated one was unready was tried. The tester of the fifth pass (find 5) showed that this deleted them all during a leader election, so it was taken out.

**Cost.** That one pod is deleted even if it was about to recover.

**Tests.** `TestWhatUndoingAFailureLeaves`: `sick`. `TestAnUpdateSparesAPodThatIsUnreadyWhileAnotherIsReplaced`, `TestKnownBugACrashingPodHoldsUpASetOfSeveral`.
