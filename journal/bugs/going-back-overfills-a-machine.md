# Going back overfilled a machine that only the upgrade fitted

**Found by** drawn seed 41900685. It needs no fault. An upgrade that reserved no memory took a machine which another app had filled. `rollback --to last-good` then started the larger release there.

**Cause.** Every slot of an upgrade reserves room for the fallback too, and an app keeps what it has reserved. Nothing asked whether the machine had ever had that room.

**Fix.** Room that is reserved only for the fallback gives way to other apps' instances, unless the machine last settled on that fallback.

**Cost.** A probation replaces that mark. So if an offer was lowered below what the fallback and the other apps need together, an app on probation does not go back on that machine.

**Still open.** A machine keeps the mark after the good release has left it, as in a drain: `TestKnownBugARevertTakesNoRoomThatADrainGaveAway`.

**Tests.** `TestGoingBackTakesNoRoomThatTheGoodReleaseNeverHad`, `TestARevertKeepsItsRoomUnderALoweredOffer`, and the saved case 41900685.
