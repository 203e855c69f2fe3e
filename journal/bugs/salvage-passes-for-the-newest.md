# A salvaged crate passed for the newest, without its newest file

**Found by** a developer, by reading.

**Cause.** It kept the damaged crate's time, so a restore would load its next file unasked.

**Fix.** It is then dated just before, and the restore waits as for any lost dump.

**Cost.** None.

**Tests.** `TestASalvageThatLacksTheNewestFileIsOlderThanItsCrate`.
