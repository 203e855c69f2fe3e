# A relay gave up an upgrade that it had proved

**Seen.** Drawn seed 90000332, in a sweep of fresh seeds: a relay ended on its installed program, after the ground had shown its upgrade as running.

**Cause.** An old disk brought back the trial, and a third restart during it counted as the program's failure. The relay reported that before the ground had answered its question. The ledger took it as it takes a crew's revert, so the answer no longer named the good program.

**Fix.** The ledger keeps a bare site's success whatever is reported later, and the relay takes that from the answer over its own failure. It then tries the program again, as any node does whose site has proved it.

**Cost.** None. Status shows `failed` until the answer has reached the relay. A ground that has not been raised gives no answer, and behaves as before.

**Tests.** `TestAnUpgradeThatRanOnARelayStaysGoodThoughAnOldDiskFailsIt`, `TestARelayWhoseOldDiskFailsAProvenUpgradeTakesTheGroundsWord`.
