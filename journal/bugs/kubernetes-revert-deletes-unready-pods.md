# A revert deletes every unready pod of a StatefulSet at once

**Found by** the last tester, on a real control plane with readiness played. While the first pod shut down, the others were unready for a moment, as in an election, and all were deleted.

**Cause.** `kube.HoldsUp` takes any unready pod of a revision that was given up for one that blocks the set.

**Open.** No fix has been tried. The likely one is to delete none while another of the set's pods is ending or starting. It must still clear a pod that never starts.

**Test.** `TestKnownBugARevertDeletesEveryPodThatIsUnreadyWhileOneIsReplaced`.
