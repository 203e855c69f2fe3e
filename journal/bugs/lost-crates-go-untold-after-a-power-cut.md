# No alert named the files that a restored ground had lost, if the site had had a power cut

**Found by** the drawn histories of outboxes, once they had restores of the ground.

**Cause.** A controller notes the last crate that it has deleted, to ask a restored ground about it. It did not sync that note.

**Fix.** It does.

**Test.** `TestDrawnHistoriesLoseNoFileAndRestoreTheNewest`, seed 5524 or 5819.
