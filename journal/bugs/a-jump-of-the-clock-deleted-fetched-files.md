# A jump of the clock deleted fetched files

**Showed** in a reading of the design, and then on real processes whose clocks were eight days ahead for minutes.

**Cause.** Each replica deleted a file as soon as its own clock said that it had expired.

**Fix.** It deletes one once its own running time bears the clock out, or the file has looked expired for a day of that.

**Cost.** A file that expires while its replica is down takes disk for a day more.

**Test.** `TestAFetchedFileOutlivesClocksThatJumpAndNotItsTime`.
