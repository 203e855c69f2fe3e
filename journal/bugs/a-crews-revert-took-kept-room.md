# A crew's revert took the room of another app's revert

**Showed** to a tester of the core. The crew reverted an app to a larger release. That took the room which a second app kept during its probation, so the second had nowhere to go back to.

**Cause.** Every revert was taken to have kept its room, and was checked only against what other apps run. A crew's revert can come long after that room was given up.

**Fix.** A crew's or a group's revert also yields to what others keep for their own (`neverHad`).

**Cost.** It has fewer replicas until that room is free.

**Test.** `TestACrewsRevertTakesNoRoomThatIsKeptForAnothers`.
