# Another app's upgrade took the room that a group needed to revert

**Found by** a tester of the known issues, on real processes.

**It showed** as an app that stayed on a commit whose other app had reverted, since a third had taken its device.

**Cause.** To end [a deadlock](two-groups-kept-each-others-room.md), a group kept its room from no upgrade and no other group.

**Fix.** It gives way only where a wait could be endless: a member has yet to run and asks for more than it had, while the other app may be about to free some. Or the group needs that app, which is down. An app that goes back does not wait either. A stateful upgrade waits for such room, where it would fail for any other.

**Cost.** An upgrade can wait for another group's probation, with nothing stopped.

**Tests.** `TestAnUpgradeOrAnotherGroupWaitsForTheRoomOfAGroupThatMayRevert`, in place of one that demanded the old answer, and `TestTwoGroupsThatTradeRoomDoNotWaitForEachOther`.
