# A file that was packed twice counted twice towards `keep`

**Found by** the drawn histories of outboxes, once they had a ground. An agent lost its state, and packed its folder's files again. The ground then kept three files under `keep: 4`.

**Cause.** Such an agent labels its crates with no `keep` until the app next starts. The ground recorded the ids of a crate's files only if its label had one.

**Fix.** It also records them if a generation that may be in force has one.

**Cost.** A file that came twice before the box had any `keep` still counts twice.

**Test.** `TestDrawnHistoriesLoseNoFileAndRestoreTheNewest`, seed 57.
