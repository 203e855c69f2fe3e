# With one controller dead, a restore waited for a person after a power cut

**Showed** as a stated limit, and then on real processes. Two controllers and the ground had the newest dump, and a new replica waited.

**Cause.** After a power cut, a controller's disk may be an old image, so two cannot rule out a newer crate on the third. The keepers' mark of the newest crate was recorded only after its files were taken, and so proved nothing.

**Fix.** The leader has the keepers in reach store the mark before any file is deleted. From level 5 the mark then stands in for one absent controller, if a crate as new is in reach, and every machine among the keepers is in reach or retired. A box's first mark is made only when enough controllers have been heard, and marks from before a declaration do not count until a controller has been level again.

**Weighed.** Waiting for a write quorum would make the mark certain. But a folder has one crate at a time, so with two keepers down no later dump would leave its machine at all. Asking the machine that packed the crate fails just when it has died, which is when restores happen.

**Cost.** A file of such a box is taken one exchange with the keepers later, or up to their patience if one is frozen. An older file could be loaded unasked if it was taken with too few keepers, and then one holder lost its disk, the other died, and every keeper that had the mark was lost or retired. The loss of both holders' disks in that state did the same before, with the machines left alone.

**Tests.** `TestARestoreGoesOnWithoutADeadControllerAfterAPowerCut` and `TestNoFileIsTakenBeforeItsCrateIsMarked`. `TestNoOlderDumpIsLoadedIfBothHoldersFailWhileTooFewKeepersHaveItsMark` replaces a test that put a crate on two controllers with no machine up, which could not have taken its file.
