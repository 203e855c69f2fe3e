# A ground at level 4 saved more secrets than 4.0 could bear

**Showed** to the tester of the fixes for wide fleets. In a mixed ground, a replica of 4.0 refused a wide deploy with secrets, and one of 4.1 saved it. A ground that then went back to 4.0 could not be backed up.

**Cause.** Those fixes raised the limit of sealed bytes from 8 to 64 MiB at every level.

**Fix.** The higher limit needs the ground at level 5.

**Test.** `TestAGroundThatMayGoBackSealsNoMoreThanThePreviousRelease`.
