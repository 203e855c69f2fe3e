# A revert deleted every unready pod of a StatefulSet at once

**Found by** the last tester of the fixes, on a real control plane with readiness played. While the first pod shut down, the others were unready for a moment, as in an election, and all were deleted. The same tester suspected that a deploy after `OnDelete` did the same, and a test confirmed it.

**Cause.** Each pod was judged alone, and any unready one of neither the current nor the wanted revision was taken to block the set. Under `OnDelete` the current revision never advances, so that was true of sound pods too.

**Fix.** The set is judged with all its pods (`kube.Update`). At most one is deleted at a look, none while another shuts down, and only if it has not changed since it was read. It goes at once if every pod exists, all but the stuck ones are ready, and it cannot run, or is the only unready one in a revert. Otherwise the set must first stand still for 30 s, or a sixth of the deadline. The current revision no longer says which pods were given up. A set that is given back is followed until no pod has been freed for a deadline, and then its pods that cannot run are deleted, since nothing follows it afterwards. At first it had a third of the deadline in all; the tester of this fix (find 7) showed that most of seven pods were left. Giving a set back can now delay the end of a revert past its deadline. The next tester (find 5) showed that it delayed the revert's start too, so before the apply only the fields are restored and the first step is taken.

**Cost.** A revert takes up to that wait longer for each pod that runs and is unready, or whose replacement needs a quorum. A pod that never finishes shutting down stops all deletions in its set. One more list of pods at each look at an unready set.

**Tests.** `TestWhichPodIsDeletedForAStatefulSet`, `TestEachChangeInASetGivesItsPodsMoreTime`, and `TestWhichPodsOfAStatefulSetAreDeleted`: `election`, `stale`, `given-back`, `many`, `first`.

**Checked** by a second reader. `first` fails if the set is waited for before the apply, and if it is forgotten after the first step.
