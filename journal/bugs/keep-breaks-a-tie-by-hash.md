# `keep` deleted one of two files of the same millisecond

**Found by** drawn seed 910031. Two machines put a file in one box at once.

**Cause.** Crates with one time were ordered by their ids, so one counted as newer than the other.

**Fix.** Only a later time makes a crate newer.

**Cost.** The ground may keep one more crate.

**Tests.** `TestKeepCountsOnlyFilesThatAreSurelyNewerAndEachOnce`.
