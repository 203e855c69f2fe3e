# On a disk over nine tenths full, an upload was not passed on

**Showed** in a trace of a save on separate computers: 6.6 s of its 15.1 came after the upload, while two replicas fetched 1.1 GB each, uncompressed.

**Cause.** A replica took another's upload only if that left the reserve for the largest possible release, which is a tenth of any disk.

**Fix.** The reserve is that for the release at hand, as for an operator's own upload. It costs nothing.

**Test.** `TestAFedUploadNeedsOnlyTheReserveOfItsOwnRelease`.
