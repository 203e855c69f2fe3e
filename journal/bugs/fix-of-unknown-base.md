# A fix of unknown base replaced newer code

**Found by** the author of an earlier fix, as a gap in it. It was given up, until a second reader saw that a refusal needs no round trip.

**Cause.** A release does not say what it was built on. A fix that was as near to an earlier release as to the reported one was taken to be built on the reported one.

**Fix.** Such a fix is refused, and the refusal asks for `--built-on`. A chunk that only the reported release has, or a patch of under half the size, is still taken as evidence.

**Cost.** Some urgent fixes need a second command. The refusal comes after the upload, since only then can the ground measure patches.

**Tests.** `TestAFixOfUnknownBaseReplacesNoNewerCode`, `TestAFixIsRefusedOnlyIfNothingTellsItsBase`.
