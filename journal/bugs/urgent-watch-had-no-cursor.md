# A watch of urgent rows gave no cursor

**Showed** to the tester of the wide ground's changes, before any release had it. In a fleet of over 512 sites, `GET /watch` with `Lodestar-Since` gave events with no cursor once an app of a few sites had been rolled back. The API's description says that each event has one, and a client that relied on it broke.

**Cause.** [Such rows are read without the board](../urgent-under-overload.md), which is what makes cursors.

**Fix.** Those events carry the board's first cursor. A watch that goes on from it is sent its few rows again, whole.

**Test.** `TestAWatchOfUrgentRowsNeedsNoBoardUntilTheyAreRoutine`.
