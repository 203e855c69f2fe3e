# A restored ground deleted files by the `keep` of a generation that had not succeeded

**Found by** the drawn histories of outboxes, once they had restores of the ground. The backup was older than the app. One deploy failed, and the next began with a lower `keep`.

**Cause.** The ledger had no generation of the app that had succeeded, and took that to mean that none was in force.

**Fix.** After a restore it keeps all of such a box's files, until a generation has succeeded.

**Test.** `TestDrawnHistoriesLoseNoFileAndRestoreTheNewest`, seed 1951.
