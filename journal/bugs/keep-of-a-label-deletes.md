# The ground deleted files by a `keep` that was not in force

**Found by** two testers, with no fault. A generation with `keep: 1` failed in its hook, and the good instance's next file made the ground delete the box's history. Files that waited while `keep` was raised were deleted by the old number.

**Cause.** `trim` read `keep` from the label of the last crate, which has the terms of whatever last started on its machine.

**Fix.** `keepInForce` takes the largest of the label's, that of the last generation which has succeeded for good, and those of later ones that have not failed. When a hook ends, the machine also goes back to the terms of the instance that runs on.

**Cost.** A lower `keep` deletes nothing until the cluster has reported its generation's success.

**Tests.** `TestOnlyTheKeepInForceDeletes`.
