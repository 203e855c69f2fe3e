# A release that was lost at both ends failed every export

**Showed** to the tester of the ground's fixes. 29146fd had brought it in, by adding the releases that a cluster reports lost.

**Fix.** The ground reads each such release first, and leaves out one that it cannot. Its log names it.

**Cost.** Those releases are read twice.

**Test.** `TestALostReleaseThatTheGroundCannotReadHoldsUpNoFile`.
