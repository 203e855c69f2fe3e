# A lone controller waited for an answer that it had not asked for

**Found by** drawn seed 41900588. The crew overrode the silent keepers with one controller of three in reach. No app started for nine hours, through several contacts.

**Cause.** Since [an override bars starts](override-starts-an-older-generation.md), apps wait for the ground's answer. But only a leader asked for it, and one controller of three cannot lead.

**Fix.** A controller with no leader asks too, beside its request for an epoch. It takes the answer's floors, and the ground's holds and retirements if those are later than its own.

**Cost.** None. It asks once it has had no leader for ten minutes. If a leader changed the holds or duties after the override, and was then lost, the question still waits for the next leader, which alone can merge the two histories. `site override --start-anyway` ends either wait.

**Tests.** `TestALoneControllerAsksTheGroundAboutItsOverride`, `TestALoneControllerStartsNothingOlderThanTheGroundHasSeen`, and saved seed 41900588.
