# One wide deploy ended backups for good, and no lost replica could be replaced

**Found by** the tester of wide fleets, with no fault. After a deploy with an override and 9 kB of settings to 2,000 sites, `backup` said that its own output was damaged, and an emptied replica never caught up. A hotfix with an artifact did the same.

**Cause.** A generation is one record, with a spec for each target. A copy or a backup never cut a record, and both the LAN and the reader of backups refused over 16 MiB. Generations are kept for good.

**Fix.** A copy sends a large value in pieces, if the asker says that it joins them. The reader of backups takes a frame of any length, and makes room only for bytes that come. No stored form changes, so a ledger that 4.0 has harmed is mended by the upgrade.

**Cost.** A replica that runs 4.0 still cannot give or take such a copy, and 4.0 refuses such a backup.

**Test.** `TestAValueThatNoMessageHoldsIsCopiedAndBackedUp`.
