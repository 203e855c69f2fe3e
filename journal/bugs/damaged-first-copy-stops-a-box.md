# A box stopped if the leader's only copy of a crate was damaged

**Found by** the drawn histories of outboxes, once they had damage. The crate's files stayed in their folder, and no later one was taken until the leader changed.

**Cause.** The leader remembered that it had ordered the machine to hand the crate over, and never ordered that again.

**Fix.** It forgets that order once a controller has the crate.

**Test.** `TestDrawnHistoriesLoseNoFileAndRestoreTheNewest`, seed 1055 or 2047.
