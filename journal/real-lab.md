# A lab of real processes

## The problem
The simulator cannot show a wrong fsync, a leaked process or a slow hash. A second lab has to play the same scenarios on
real processes, without the system knowing that it is tested and without asking the system what happened.

## Witnessing apps
| Option | Verdict |
|---|---|
| Apps append to a file that the lab reads | The app may be another user, a full disk would lose its lines, and it cannot report its own death |
| Poll `/proc` | Misses short-lived instances, and is costly with hundreds of agents |
| Each instance holds a socket to the lab | Chosen. The close is the `stop`, exact even under SIGKILL, and an app whose lab has died ends by itself |

The socket is abstract and named for the run, cluster and machine, so the same spec works on every host of a shared run.
The expected hash of the files travels in the spec, so no host needs to know what another submitted.
Its hashing shares no code with releases.

## Time zero
Preinstalled apps must be running at time zero, yet nodes take their clock from their configuration before anyone knows
how long the loading will take. A guessed margin would be either slow or flaky. Stepping the clock of running nodes would
leave their timers set for the wrong moment. So the fleet is loaded under an early clock, and then every node is killed
and started under the true one, with its apps still running. That costs a few seconds, and makes every run begin with a
test of restarts. Shared runs agree on the new time at a barrier ([many-machines.md](many-machines.md)).

## Partitions and wrong clocks
| Option | Verdict |
|---|---|
| Network namespaces or firewall rules | Need root |
| Proxies in the lab | A proxy cannot tell who dialled, so it needs a port for each pair of members, and all chunk traffic crosses the lab |
| A fault switch in the node's configuration | Test code in the product |
| The node takes a `Host` (listen, dial, clock), and the lab wraps it | Chosen, and only for nodes that such a fault will strike |

The wrapper stalls streams and holds back even their close, so peers must notice by silence, as with a pulled cable.
Its state first came down standard input. That was wrong: a node that finds its disk damaged starts itself again, and
would then have waited for a line that it had already read. It is now a file.

A full disk is a file size limit of zero. It is harsher than the real thing, since overwrites and the log fail too,
and it needs no mount. As a check on it, a whole fleet was once run on a 400 MB RAM disk that was then filled to the last block
and inode. No node ended, one of each role was killed and started again meanwhile, and all delivered once there was room.

## Many labs on one machine
Finding free ports races with every other lab, and with the kernel's own choice of ports. Each lab takes a random address in
127/8 instead, holds one port on it as a lock, and counts ports upwards from there. The same counting gives all hosts of
a shared run the same placement with no exchange.

## What it found
Runs were on a machine shared with other work, with a load of about 33 on 32 cores.

- Tests of a real installation found two faults that no simulation could. `fleet apply` was refused by the API's own schema.
  And after a ground replica had been given a newer charter file, `fleet apply` said "Nothing changes" and never added the cluster.
- `chaos` on the first delivery broke no safety promise, but left three apps on one cluster undelivered when it was stopped after 57 hours of its 72.
- 28 of the simulator's drawn scenarios (seeds 1 to 16 and 101 to 112) were played on real processes at speed 200, and 23 were clean.
  The other five stopped where the design says that a person must decide, which real runs do not play: four on a required generation
  whose outcome was lost, and one on a ground with a replica dead for good. They looked like lost deliveries until `explain` was asked.
- One of those runs never ended early, because the lab waited for a fault that lasts for ever.
- The demo's commands used the shell's own `LODESTAR_ADDR` if it was exported: of two entries in an environment, the first wins.

## Three runs of chaos
All 73 faults, at speed 100, each on that hour's commit. None broke a promise. Figures are minutes past the floor.
Each is one run, so the differences mix changes in the code with chance: one missed window moves a p99 by hours.

| Commit | Disk | p99 urgent | p99 routine | p99 bulk | Mean | Link GB |
|---|---|---|---|---|---|---|
| 4dfc37a | RAM | 515 | 515 | 515 | 64.7 | 0.95 |
| 67831ca | ext4 | 515 | 515 | 688 | 73.2 | 0.95 |
| d265af9 | RAM | 309 | 434 | 688 | 55.4 | 0.95 |

One more was cut short when the shared machine's disk filled up, and has no figures.

## Against the simulator
Three clusters of `deep-ops` with 200 machines each, and all 11 relays, made 623 node processes. Archives were at full size,
so disk allowed only 2 of the 24 apps that were deployed there in the first six hours (1.2 GB and 50 MB): 9 ops and 2 faults.
Data was on a RAM disk, at speed 100.

| Minutes past the floor | Real | Simulated |
|---|---|---|
| Mean | 2.8 | 1.0 |
| Worst | 10.1 | 2.1 |

Link bytes agreed, at 16 MB. A difference of 8 minutes is 5 seconds of wall time. The likely cause is hashing, building and
verifying 1.2 GB, which the speed multiplies; it was not profiled.

A second try took all 19 apps of three small clusters through the whole day, with two replicas each, and agreed with the simulator to about a minute
in the mean ([figures](measurements.md#runs-on-real-processes)). It used 67 GB for 3.4 GB of archives: three ground replicas, three controllers a cluster, and
a store and two or three unpacked releases on each replica's machine. It ended seven fleet hours later than the simulator's run, because one broken release
was reported failed a minute after its window had closed.

We expected memory to limit the number of nodes. Process ids ran short first: an agent has 8 MB of its own, but 14 threads on this machine, or
6 with `GOMAXPROCS=1`, and each thread takes an id. We left the kernel's limit as it was.
