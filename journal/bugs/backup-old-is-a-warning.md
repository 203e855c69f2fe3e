# `backup-old` was posted as a warning

**Showed** to a tester of connectors. The manual has it as critical.

**Cause.** The code's list and the manual's had drifted.

**Fix.** It is critical, and a test holds the lists together.

**Cost.** None.

**Test.** `TestTheManualListsTheKindsThatAreWarnings`.
