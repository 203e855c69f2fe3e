# A file that was put in last passed for an older one

**Showed** to a tester of the core. It had the earlier date, as after `mv`, so `keep: 1` deleted it. And an old dump in a backup of the machine passed for the newest once that was put back.

**Cause.** A folder was sorted by dates of modification. Crates were dated by change times, which a copy renews.

**Fix.** Both go by the change time, but by none later than the folder's last entry, which a backup keeps.

**Cost.** If another file enters or leaves the folder before a copied one is packed, that one still passes for new.

**Test.** `TestFilesAreOrderedByWhenTheyCameWhateverElseTouchesThem`.
