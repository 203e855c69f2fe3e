# A wave never opened, a group was left behind, and `apply` ended at 10,000 sites

**Found by** the tester of wide fleets, with no fault. After 16 further commits behind one canary, the first shops' waves stayed shut. A commit of 10,000 pairs left its group's other app out in silence, so its fix never began. One app on 10,001 sites could not be applied, even with `--split`.

**Cause.** A canary's step kept only its last 16 guards. Repeats were dropped if they took a change past its limit. That limit could not be met by one wide app.

**Fix.** A guard goes only once nothing waits for it. Repeats do not count against the limit, and nor does an undo. The limit is never below the fleet's size.

**Cost.** A change may save more pairs than the limit, off the leader's loop.

**Test.** `TestAWaveOpensHoweverManyWaitForOneCanary`, `TestTheWidestChangeTakesItsGroupAlong`, `TestAChangeHoldsOneAppOnEverySiteOfAnyFleet`.
