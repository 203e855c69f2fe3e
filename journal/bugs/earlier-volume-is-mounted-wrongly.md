# An earlier image's volume hid data, or stopped a revert

**Showed** to a tester of the fixes. A dropped volume was mounted through a link, over the rows. A failed image's volume gave the good one a stale lock. Both came from the fix for moved volumes, which also missed a link at the old path, and a volume that moved down to an empty directory.

**Cause.** Links were taken for files or for nothing, and every kept volume counted.

**Fix.** No volume is mounted through a link, and an image whose link would hide one fails. A volume that only a reverted generation declared is left out. An empty directory is shared too.

**Cost.** A note beside each new volume. One that a release failed with under 3.0 has none, and is still mounted.

**Test.** Those in `internal/runtime/container/earlier_volumes_test.go`.
