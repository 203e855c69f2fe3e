# Two groups kept each other's room

**Showed** to a tester of the fixes to commits. One commit moved memory and a GPU between two groups, and both stayed stuck. And after a restart, a group that had failed long ago kept its room again, so that a stateful upgrade failed. A tester of the fixes to sites also saw a failed group keep its room for good, for a member that could never begin.

**Cause.** [The fix that keeps a group's room](a-groups-revert-lost-its-room.md) kept it from every app outside the group, also from those that cannot wait.

**Fix.** It is not kept from an upgrade, or from another group's rollout, and not at all once any member's failure is 15 minutes old.

**Cost.** Those could take the room, until [a later fix](upgrade-takes-a-groups-room.md).

**Test.** `TestTwoGroupsThatTradeRoomDoNotWaitForEachOther` and `TestAFailedGroupKeepsNoRoomForAMemberThatNeverBegins`.
