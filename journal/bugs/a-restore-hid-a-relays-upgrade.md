# A restore hid a relay's upgrade

**Found by** a tester of the operator's tools. There was no row or alert, and `remove lodestar` said that it was never deployed.

**Cause.** The ledger made a record of a relay at its first upgrade, and dropped the reports of one that had none.

**Fix.** After a restore, a report that tells of an upgrade makes the record.

**Cost.** None. A ground whose replicas each apply commands for themselves, as in release 2.0, keeps the old rule so that they agree.

**Tests.** `TestARelaysUpgradeThatARestoreLostCanBeRemoved`.
