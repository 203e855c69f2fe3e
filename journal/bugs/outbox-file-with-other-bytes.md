# An outbox file came home with other bytes

**Showed** in two fault runs, in the profile `disks`.

**Cause.** In the second (seed 399378), the run flipped bits on that machine 0.4 s after the app had put the file in its box, and before the app saw it taken. The run did not record which files it flipped, so this is inferred.

**Fix.** The run now records each flipped file and its new hash. The rule accepts exactly those bytes, for a file that was flipped under its own name in the app's folder. Any other difference is still a broken promise.

**Cost.** None.

**Test.** The rule `taken-comes-home-whole`.
