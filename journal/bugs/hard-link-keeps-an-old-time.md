# A path's bytes changed, and its time did not

**Found** by the tester of spare trees, and in 4.0 too. A release made `b` a hard link to the unchanged `a`, as tools that merge equal files do. A cache that goes by time and size then kept `b`'s old bytes.

**Cause.** An unchanged file keeps its time, and its hard links were not looked at.

**Fix.** A file gets a new time if one of its links takes a path that had other bytes. It is then not cloned either.

**Test.** `TestAPathThatBecomesAHardLinkToOtherBytesGetsANewTime`.
