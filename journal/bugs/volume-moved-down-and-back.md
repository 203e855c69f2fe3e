# A volume that moved down, and back, hid files or could not be written

**Showed** to a tester of containers, in four ways, with no fault.

**Cause.** A new volume within an earlier one became part of it only if that had the directory. Otherwise the path had two homes, and runc left a directory of root's in the first. An image's files under the new volume also counted as hidden by the old.

**Fix.** The new volume is made inside the earlier one. Files that a declared volume covers anyway are not counted.

**Cost.** An empty directory cannot be seeded, since it may be in use. If the image has files there, the volume is still a separate one.

**Test.** `TestFilesKeepTheirPathsWhileAVolumeMovesDownAndBack`.
