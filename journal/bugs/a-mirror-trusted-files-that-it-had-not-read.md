# A mirror trusted files that it had not read

**Showed** to a tester of backups, in three ways. An update counted a release that the ground lacked by its manifest alone. A new release took a rotted chunk for sound. A damaged `ledger` was taken for none, so an update from a restored ground deleted the only copies of later releases.

**Cause.** Each check went by a name or a size, and took unreadable for absent.

**Fix.** An update hashes each new release's chunks, and copies a wrong one again. It hashes each release that the ground lacks. It replaces a damaged `ledger` only if the ground lists every release that the mirror has.

**Cost.** An update reads each new release once, and those that the ground lacks each time.

**Test.** `TestAReleaseThatTheGroundLacksCountsOnlyIfItIsWhole`, `TestANewReleaseIsWholeThoughAChunkThatItSharesHasRotted`, `TestADamagedLedgerIsReplacedOnlyIfNoReleaseGoesWithIt`.
