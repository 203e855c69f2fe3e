# A backup's retirement gave up a later replica's data

**Showed** to a tester of the fix for takeovers. The machine had been enlisted after the backup.

**Cause.** The backup's duties were given back with its holds.

**Fix.** No retirement is, until the site has reported.

**Cost.** A site that loses its disks just after a vouching needs its machines retired again, as under 3.0.

**Test.** `TestNoRetirementFromBeforeAVouchingIsGivenBack`.
