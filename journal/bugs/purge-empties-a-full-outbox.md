# A purge deleted the files that waited in a full outbox

**Found by** a reader of the manual's exceptions, and shown on real processes: 11 of 12 files were lost, with no alert.

**Cause.** The outbox lay among the app's volumes, and went with them.

**Fix.** The purge moves the files that wait to a hidden directory in their box, from which they go home. Their crates have no generation, so no restore loads them. Making the purge wait would have kept the data, and the next install, waiting on the link for days.

**Cost.** Such files stay on the machine until there is room for them, and the box's empty folder stays after that.

**Tests.** `TestAPurgeSparesOnlyTheFilesThatWaitAndKeepsThemFromTheNextInstall`. The simulator's purge no longer deletes them, so its checker expects them home.
