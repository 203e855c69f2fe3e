# A failed read was taken for damage

**Showed.** One EIO at a start made a replica give up its ledger. EMFILE or EIO on a manifest had the release's chunks freed (`ledger-outlives-a-moment-of-io-errors`, `release-outlives-a-lack-of-descriptors`, `slow-saved-release-outlives-failed-opens`). By reading: a scrub under EIO forgot every chunk, and the next sweep deleted the packs; the state's scrub panicked on EMFILE; a failed read deleted a part of a fetched file, and one of an instance's record ended the instance. One of a tag made an app's data lose its age and its replica's number.

**Cause.** Each store treated any error of a read as proof that the bytes were bad.

**Fix.** `pebblekv` gives up its state only for a failed checksum or a missing file, and stops on any other error. The chunk store sets a chunk aside: it counts as missing, so it is mended, but keeps its bytes and is read again. No sweep runs while a manifest is unreadable, or for an hour after one is found damaged. `blobs` keeps what it cannot read, and the ground reads a lost part again.

**Left as it was.** A patch or a relay's piece that cannot be read is dropped, and made or sent again from the ground's releases.

**Cost.** A node whose state has a sector that never reads again stays down until someone empties `data/kv`. Before, it emptied itself.

**Tests.** `TestAReadThatFailsDuringAStartLosesNothing`, `TestAScrubThatCannotReadCondemnsNothing`, `TestAReleaseOutlivesATimeInWhichItCannotBeRead`, `TestABlobOutlivesAFailedRead`, `TestAPartThatCouldNotBeReadIsTakenBack`, `TestARecordThatCannotBeReadIsNotDamaged`, `TestTagsThatCannotBeReadAreNotTakenForMissing`, `TestOneTagThatCannotBeReadIsNotTakenForMissing`, `TestAnAgentDoesNotStartWithoutKnowingWhoseItsDataIs`.
