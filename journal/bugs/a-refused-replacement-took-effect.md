# `replicas replace` was refused, and still took effect

**Found by** a reviewer.

**Cause.** The client asks a second replica when the first is slow. Each judges the new computer by whether it reaches that, and the first answer was taken as final.

**Fix.** After a refusal nobody else is asked, and it is final only once all that were asked have answered.

**Cost.** If one never does, the command exits with 1 after 30 seconds.

**Test.** `TestAChangeOfComputersIsNotCalledRefusedWhileAReplicaMayStillMakeIt`.
