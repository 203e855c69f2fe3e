# A site was sent another's swift patch in place of its own

**Showed** to the tester of [swift patches](../decoding-before-urgent-work.md), as 615 kB in place of 398. It was never released. A site with nothing on its way took the swift patch between the same releases, even on a paid link.

**Cause.** The catalogue has it as a merged patch, and a pair takes one of those sooner than have its own made.

**Fix.** No path goes by a swift patch, and no forecast takes its size. It costs nothing. A leader of 4.0 can still choose one, in the twenty minutes for which it is kept.

**Test.** `TestNoClusterIsSentAnothersSwiftPatchInPlaceOfItsOwn`.
