# A rollout ordered and stopped a replica without end

**Found by** the tester of the core, as a lead. A test then counted 32,619 orders in ten simulated seconds. A stateful app's homes were down, and its upgrade was not stateful.

**Cause.** While the upgrade was unproven, the last good release was given to any chosen machine that fitted it. There it was a stray, and was stopped at once.

**Fix.** A stateful release is given only to its homes. It cost nothing.

**Test.** `TestAStatefulReleaseIsNotOfferedAwayFromItsHomes`.
