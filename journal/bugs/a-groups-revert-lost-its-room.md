# A group's revert lost its room

**Showed** to a tester of the core, in plain use. A commit shrank one app, and failed in another that needed it. A third app had taken the freed room, so the first stayed on its new release beside its user's old one.

**Cause.** Room and ports were kept only for an app's own revert, which is over once it has succeeded.

**Fix.** They are also kept while any member of its group may fail (`place.keptFor`). A fixed port had the same fault.

**Cost.** An app that waits for that room waits until the group has settled. Room is not kept from a member, or from an app that a waiting generation needs, since the group could then wait for ever. Nor is it kept [from an upgrade or another group](two-groups-kept-each-others-room.md). If such an app takes it, the group's revert can still find none.

**Test.** `TestAGroupKeepsItsRoomAndPortsWhileItMayRevert` and `TestAGroupKeepsNoRoomFromAnAppThatItAwaits`.
