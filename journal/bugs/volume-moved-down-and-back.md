# A volume that moved down, and back, hid files or could not be written

**Showed** to a tester of containers, in four ways, with no fault.

**Cause.** A new volume within an earlier one became part of it only if that had the directory. Otherwise the path had two homes, and runc left a directory of root's in the first. An image's files under the new volume also counted as hidden by the old.

**Fix.** The new volume is made inside the earlier one, as its owner's, and its path is noted. Files that a declared volume covers anyway are not counted.

**Cost.** If only the image has files there, the volume is still a separate one, and a revert leaves it out with what the app wrote in it. The first fix copied those files in. A tester showed that they then broke the good release, that a new user's hook could not write, and that a second move down hid files.

**Test.** `TestFilesKeepTheirPathsWhileAVolumeMovesDownAndBack`, `TestAVolumeThatMovesDownTwiceKeepsItsFiles`, `TestAnImagesOwnFilesAreNotPutInAnEarlierVolume`. For two faults of the second fix: `TestAFailedImagesPartOfAVolumeIsLeftOut`, `TestAFailedTrysVolumeDoesNotReturnWhenItsPathIsEmptied`.
