# A test read its own memory without root

**Showed as** `TestAllOfThisHoldsWithoutRoot` failing every time, in `TestARecordThatCannotBeReadIsNotDamaged`.

**Cause.** That test gets an I/O error by reading `/proc/self/mem`. An agent that is not root closes its memory to its own user, so after any earlier test the file cannot even be opened.

**Fix.** The test runs as root, and is left out of the second run without it.
