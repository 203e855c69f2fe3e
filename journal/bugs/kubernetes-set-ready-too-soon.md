# A StatefulSet was ready before its pods were available

**Found** by the tester of the clients (find 12): a generation was `running` with no pod past its `minReadySeconds`.

**Cause.** A set's ready pods were counted, where other workloads' available ones are.

**Fix.** A set that has `minReadySeconds` needs its pods available too.

**Cost.** That wait now counts against the rollout's deadline.

**Test.** `TestAStatefulSetWaitsOutItsMinReadySeconds`.
