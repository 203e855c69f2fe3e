# A replica stayed down beside idle machines

**Seen.** A tester found it in plain use on real processes. On three machines, `replicas` went from 3 to 1, and replica 0's machine was retired. It waited for ever.

**Cause.** Every home was barred to the other replicas, those beyond `replicas` too.

**Fix.** With no other machine to be had, a replica takes that of the highest one that is stopped, whose data is set aside first. It waits out a reboot of any other machine, and takes nothing that the target or its revert would need.

**Cost.** If `replicas` is raised again, the displaced one starts empty. A rollout that lowers `replicas` frees no machine until it has settled, so it may [need a stand-in](lowering-waits-for-its-own-machines.md).

**Tests.** `cluster/rehome_test.go`.
