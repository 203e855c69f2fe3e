# A jump of the clock deleted fetched files

**Showed** in a reading of the design, and then on real processes whose clocks were eight days ahead for minutes.

**Cause.** Each replica deleted a file as soon as its own clock said that it had expired.

**Fix.** It deletes one that has looked expired for a day of its own running time.

**Cost.** An expired file takes disk for a day more.

**Test.** `TestAFetchedFileOutlivesClocksThatJumpAndNotItsTime`.
