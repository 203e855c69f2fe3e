# A receipt outlived the ground that gave it

**Showed** in the manual's own limits, and then on real processes. A restored ground never got a box's newest file, which its site still kept.

**Cause.** A site took a crate for home for good.

**Fix.** Once the ground has been restored or vouched for, each leader lists the crates that it keeps on its waybill, and sends those that the answer leaves out.

**Cost.** One waybill and its receipt for each new leader. Older files that came home after the backup are still gone, since no copy is left.

**Test.** `TestACrateThatARestoredGroundLacksIsSentAgainAndNoOther`.
