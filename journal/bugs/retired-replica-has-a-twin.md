# A stateful replica ran on beside its successor, on a machine that was retired while cut off

**Found by** a tester of the manual's limits. Both took writes, and no alert said so.

**Cause.** A retirement counted as word that a silent machine had stopped.

**Fix.** The replica moves once the machine has stopped it, or once a person retires the machine with `--switched-off`. Status and the request's answer say so. The rest of a retirement takes effect at once. The crew needs no flag for the first of two computers just after it has taken over from that.

A lease, under which a machine stops its own replicas, would break the promise that apps run on while the controllers are down.

**Cost.** Retiring a dead machine without the flag no longer moves its replicas. So these testers' cases need it: `retired-machine-starts-no-stateful-replica`, `dump-after-an-empty-start-displaces-no-good-one`, `replica-returns-to-no-stale-data-in-silence`, `replaced-controller-forgets-no-restore`, `example-backup-outlives-its-database`, `returning-machine-brings-no-stale-dump-as-newest` and `takeover-on-data-that-was-left-raises-an-alert`.

**Four more ways,** of which testers showed the first two:

- After a record was rebuilt, no machine seemed to have a replica. Any now may, while homes are forgotten (`TestACutOffMachineGetsNoTwinThoughItsHomeIsForgotten`).
- A site that runs 3.0 skips the mark, though the ground said that it would wait. The ground now refuses if the machine is reported down with data (`TestASiteThatRunsThreeIsNotToldToRetireAMachineThatMayRunAReplica`).
- The ground's answer to a loss lacked the mark. Reports and answers now carry it.
- The crew's retirement left it off a machine that seemed in reach. It now stays until the replicas have stopped (`TestTheCrewsRetirementWithinSecondsOfACutStartsNoTwin`).

**What is left.** A machine counts as off if it is retired by a ground below level 3, by a lower `machines`, or by any part of release 3.0.

**Test.** `TestARetiredMachinesReplicaMovesOnlyOnceItIsKnownToHaveStopped`. The simulator's checker excuses a twin only after that flag.
