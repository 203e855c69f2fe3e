# A failed update kept the mirror's disk full

**Showed** to a tester who tried other projects' bugs. Every update failed, long after the ground had let go of the file that did not fit.

**Cause.** Only an update that succeeded deleted the chunks of one that had failed.

**Fix.** An update that fills the disk deletes what no ledger of the mirror lists.

**Cost.** After the disk is enlarged, that is copied again.

**Test.** `TestAnUpdateThatFillsTheDiskDeletesWhatItHasAdded`.
