# A download failed with the replica that sent it

**Showed** to a tester of connectors. It was `outbox get` of 10 MB.

**Cause.** Only the opening of a large body was hedged.

**Fix.** A body that breaks is opened again at whichever replica answers, for as long as more comes. That covers `fetch --out` too, where a tester of the fix found that a proxy ends the answer cleanly.

**Cost.** The part that had come is sent again, and skipped.

**Test.** `TestADownloadGoesOnForAsLongAsMoreOfItComes`.
