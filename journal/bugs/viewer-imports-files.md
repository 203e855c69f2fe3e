# A viewer could import another team's outbox files

**Showed** to a tester of roles. `keep` then deleted the file before.

**Cause.** An import needed no role, since a link would have brought the same.

**Fix.** Media with files need a deployer on their cluster. Reports alone still need no role.

**Cost.** A courier needs that role.

**Test.** `TestAFullOutboxDropsNothingAndIsEmptiedByCarriedMedia`.
