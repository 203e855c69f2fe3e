# Crates that were home filled the disk while the second computer was off

**Found by** a tester of users' data. The outbox stopped, with an idle link.

**Cause.** `needed` kept every crate back to the last that two computers had, and it knew of none.

**Fix.** It keeps the newest, the newest that two have, or else the oldest.

**Cost.** None.

**Tests.** `TestCratesThatAreHomeDoNotPileUpWhileTheSecondComputerIsOff`.
