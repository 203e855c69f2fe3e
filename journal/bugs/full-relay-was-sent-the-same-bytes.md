# A full relay was sent the same bytes again and again

**Showed** to the tester of heavy loads: 236 MB of a metered trunk for a release of 40, with no alert.

**Cause.** A lot that was booked for later in the open contact, for want of room, was queued at once. A refusal paused the link for two minutes at most, and each try wasted a round trip. A full disk did the same.

**Fix.** [A piece waits for room](../waiting-for-room.md).

**Cost.** Through a relay that holds only minutes of its trunk, a release arrives up to three minutes later. On a paid link, a disk that was full for long is tried again only after up to 16 minutes, but for urgent work.

**Tests.** `TestWhatARelayHasNoRoomForWaitsAtItsSender` and `TestAFullDiskIsTriedWithOnePieceAtATime`.
