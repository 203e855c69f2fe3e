# A large commit was saved in parts, and a large group did not revert together

**Found by** a reading of the manual's limits, and then shown on real processes with 33 apps.

**Cause.** `apply` gave up both promises unasked.

**Fix.** It refuses, unless `--split` asks for that. The limits themselves stay.

**Cost.** A pipeline with such commits needs the flag.

**Test.** `TestAGroupThatCannotRevertTogetherIsUpgradedOnlyWithSplit`.
