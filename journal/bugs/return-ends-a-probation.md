# A return let a release off its probation

**Found by** the tester of the fixes to going back, on real processes.

**It showed** when v2 was on probation, v3 replaced it and became good, and v3 was taken back. v2 then counted as good, and crashed without end. A named return did this in 4.0. Making a chosen return behave as a named one spread it.

**Cause.** The undone release became `Prior`, so `retreats` took v2 for older than the last good one. The search missed it, since its model took the cluster's word on whether a return has a probation.

**Fix.** A return to a deploy between `Prior` and `Good` resumes its probation, and keeps `Prior`. The model now says when a return has one. It costs nothing. A return in a group does not resume one: that was tried with each fallback, and both parted the group.

**Tests.** The search, and `TestHistoriesThatOnceWentBackWrongly`.
