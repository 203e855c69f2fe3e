# `wait` judged a generation by what became of later ones

**Found by** a tester who checked a record of requests, with no fault. It exited with 0 where a wave had never begun, and with 4 for a failure long after a success. A wait for a change of over 64 apps missed a failure.

**Cause.** It looked at each row's latest state, and watched 64 apps at a time.

**Fix.** Each target is judged by that generation and its successors' outcomes. A large change shares one watch.

**Cost.** It reads the history when a row has failed.

**Test.** `TestAWaitJudgesEachTargetByItsOwnGeneration`, `TestAWaitForALargeChangeEndsAtAFailureOfItsLastApp`.
