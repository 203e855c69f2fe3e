# 2,000 real sites

## The problem
A real ground had faced only [a stand-in](stand-in.md) for 2,000 sites, and no promise had been checked above 120. A stand-in reports once for each release, syncs nothing, and is a function call away from its relay.

## What one machine could show
`lab ground --real` ran 600 sites with one app, and 60 relays, on 4 cores of a busy 32-core machine. All 601 rows were right after two killed leaders. It took 17,000 of the machine's 32,768 process ids and 16 GB, and its four cores were never idle. A release to all took 29 s, of which the ground used 0.15 cores. So ids stop one machine near 1,000 sites with one app each, even if all of it is free, and the times say nothing of the ground.

## The questions for many machines
Written before any was borrowed.

1. Do a ground on three machines and 2,000 real sites with 100 apps each meet the stand-in's targets, with every answer right, when the leader loses power in a release to all? That is 200,000 instances at about 2.3 MB, so it needs 100 machines of 2 cores and 8 GiB, and four of 8 cores for the ground and its operators.
2. Do 8,000 agents pass their check, with real power cuts and a partition? Does their lateness agree with the simulator's?
3. Do builders on separate machines add up? Does 1 GB still take 2.3 times as long to reach 105 machines as one?

Two more followed from the first answers. With the new leader's loop freed, does a rollback after a power cut meet its 2 s? With the small relay mended, does the same day of 8,000 agents pass?

All the machines were virtual, 1 to 2 ms apart, with packets of up to 60,000 bytes. Their traffic passed through tunnels that used their own cores. Processors differed by up to a factor of two, and some lost 30% of their time to other tenants. Each run had fresh machines, so **no two builds were timed alternately.** A load is a machine's mean share of its cores, with stolen time, from samples two seconds apart.

## What the lab lacked
| Need | Options | Choice |
|---|---|---|
| The stand-in's timings on real sites | Give `lab run` phases, or give `lab ground` real sites | The second. `lab run` sends every datagram through an emulated radio, and has no readers or probe |
| The truth about 200,000 instances | `lab run`'s witness is a Go process for each, on a local socket | A bash script that says one line to the operators' host, and becomes `sleep`. It shows starts and their order, but no stops |
| A power cut inside a release | Have the lab order it, agree on a time, or send releases until it comes | The last. No host takes orders from another, and the cut may fall in the save too |
| A record that outlives its host's power | Send it to another host, or sync it to a notebook | The notebook, since a partition would stop the first. The host rejoins, and tells the checker when it was off |

## 2,000 sites
The fleet was 2,000 sites with 100 apps each, all in contact, and 200 relays, on the wall clock. That is more work than the stand-in's, where one site in five is away, but nothing waits for a contact. In each run the leader lost power three times, with its unsynced writes. Twice it was cut off first, so that its peers heard only silence.

**Both runs gave no wrong answer, all 200,001 rows were right, and each generation started once and in order.** The leader changed only when it was cut. [The figures](../docs/figures.md#on-many-machines) are the second run's. A goal counts as met only if its worst sample meets it:

| What | Goal | First run, worst | Second run, worst | Verdict on the second |
|---|---|--:|--:|---|
| An urgent rollback during a release to all, saved | 250 ms | 372 ms | 255 ms | Met, but for 5 ms with 1,000 consoles |
| The same, on the wire | 500 ms | 443 ms | 354 ms | Met, though timed until the app had started |
| Saving to a few sites | 250 ms | 543 ms | 238 ms | Met, with no pairs waiting |
| Saving to all | 1 s | 1.30 s | 1.17 s | Met, but not with consoles, or in the install (2.1 s) |
| A release to all, shown | 10 s | 12.7 s | 10.8 s | Met alone, with consoles and across a power cut; missed in waves and with watches |
| A plan of 500,000 contacts | 3 s, no election | 3.9 s | 4.6 s | Time missed; no election |
| The first screen, for 1,000 readers | 1 s | 849 ms | 946 ms | Met |
| A rollback after the leader loses power, saved | 2 s | 3.36 s | 2.15 s | Missed; the median, 1.95 s, meets it |

The first run was at the first commit with `--real`, and the second at af69a6ee, before it was rebased. Other work on the ledger's saves landed between them, and we put the quicker saves down to that. In the first, the replicas' loads were 24, 20 and 12%, and the sites' hosts' 33 to 76%. A site's own process then held a median of 20 MB.

We expected real sites to cost the ground much more than stand-ins, since they also report rollouts under way. They did not: the first install took 189 s against 184, in the same memory.

### The wall: a new leader's first two seconds
A killed process closes its connections, so the stand-in's 1.8 s had been all takeover. A power cut first takes 1.5 s to notice, and the two added up to 3.3 s. We guessed at the election, but that took under 70 ms in two cuts of three. Profiles with each turn labelled by its tenth of a second showed the new leader's loop busy for over a second, with work that a rollback could not pass:

| Cause | Of the loop, in one takeover | Change | After it |
|---|--:|---|--:|
| An exchange of keys with each site, at the first use of its cipher | 0.32 s, partly on other cores | Every replica does that beforehand, off the loop | Not seen |
| 200 contacts opened in one round of timers, and each signed its own notices | 0.22 s | With over 1,024 waiting, they are signed 128 a turn | The same work, which can be passed |
| Sites' slices of the plan were made again on timers | 0.22 s | They are spare work | The same |
| For each idle site, every site was asked whether it held pieces for it | 0.14 s | Only relays are asked | 0.06 s |
| For each relay, every notice to the ground was weighed | 0.11 s | Only those of the sites that it follows | Not profiled |

These are from the stand-in with three or six apps, on a busy machine, and the shares overlap. The changes were not timed apart. Our first try at the second put off signing only if the last turn had been full. It changed nothing, since each contact's 10 to 30 notices never filled one.

Together, the median went from 3.28 to 1.95 s. Three quarters of what is left is the silence after which a leader counts as dead. We left that alone, since a shorter one would turn a busy leader's pauses into elections.

The next wall is 1,000 watches that begin at once: their first rows took up to 10.4 s, and a health check waited 6.8 s. The operators' machine was also full then, so we do not know how much of that is the ground's.

## 8,000 agents
The scenario was a fresh draw of `deep-ops` (9741) with 200 machines in each of 40 clusters: 8,134 nodes, 2,063 operations and 150 faults. Sizes and rates were divided by 20, and the speed was 100. Three machines of 8 cores ran the ground, and 48 of 4 cores the rest.

On top of that came six real power cuts, of 11 to 24 fleet minutes each in the first run, which dropped unsynced writes. Three took a relay's host, and one a host of controllers. Two took three hosts together, with every controller of three clusters. Each host also had 167 agents. Three other hosts, with every controller of three more clusters, were cut off for two fleet hours. The ground's hosts kept their power, since its data did not fit the disk that a cut acts on.

**The first run failed its check, on one finding:** a relay with 5 MB of storage held 5.6 MB. Both checkers agreed, and found nothing else. A relay keeps a fifth of its storage for its own store, but that store takes up to 3.3 MB however little it holds. Dividing by 20 had made a relay small enough to show it, and the simulator's store takes no room. A real relay now reserves what that fifth lacks of 4 MiB, and tells its senders so. We did not change the formula that all sites share, since a site of release 2.0 would then disagree about it.

| Minutes past the floor | Urgent p99 | Urgent mean | Routine p99 | Median | Mean | Status p99 | Link GB |
|---|--:|--:|--:|--:|--:|--:|--:|
| The first run, at 763bd8b7 before it was rebased | 30.6 | 4.6 | 228 | 3.7 | 13.6 | 2.6 | 7.34 |
| Simulated by the same build, with the same cuts | 13.4 | 2.4 | 210 | 1.9 | 9.3 | 1.3 | 6.80 |
| The second run, at af69a6ee before it was rebased | 31.7 | 5.3 | 238 | 4.4 | 14.5 | 130 | 7.24 |

**The second run passed,** with the same scenario and the same plan of cuts. Every host exited with 0, neither checker found anything, and that relay held 2.6 MB. The replicas' loads were 18 to 34%, and the others' 31 to 60%. It was not simulated again. Its status p99 fits [windows that close in mid-rollout](whole-fleet.md#why-status-is-later-than-simulated): 215 pairs were shown as rolling out for over 100 minutes, at least 75 of them on one cluster, and 75 are enough to move it.

In the first run the replicas' loads were 13 to 17%, and the others' 26 to 67%, with a median of 35%. So real lateness is about two minutes more in the median and four in the mean. At this speed those are one and 2.6 wall seconds. The slowest 1% of saves took over 34 fleet minutes, where simulated ones take none. We did not trace the pairs.

Clusters sent 16 kB a day for each machine, against 0.8 kB simulated. That may be the logbooks' samples; it is not traced.

During set-up, with hosts at 90%, controllers lost sessions and logged ten times that their cluster could not recover by itself. Every cluster then came up with no link. One said so after a cut in the second run, when its third controller came back 14 fleet minutes after its first. It had a leader five seconds later. In that run, agents also found 238 records of instances damaged by the cuts, and ended those instances, which had died with their hosts.

## Builders
The burst was 72 first installs of 400 kB of text, all made at the best effort. Every computer was a machine of two cores. Three bursts were timed in a row at each size, from the first deploy until no patch was left:

| Builders beside the three replicas | Seconds | Gain | Replicas' load | Builders' load |
|--:|---|--:|--:|--:|
| 0 | 30.4, 32.9, 31.6 | 1 | 86 to 95% | |
| 3 | 19.8, 19.3, 18.1 | 1.64 | 85 to 89% | 83 to 86% |
| 6 | 19.7, 20.0, 21.1 | 1.58 | 82 to 96% | 35 to 48% |

So builders add up until they have the replicas' cores, and no further. [The queue's changes](builders.md#three-builders-more-on-cores-of-their-own) hold on real processes, where three had gained 1.2. The check of a first install is half of its work, and only replicas may do it, so 2 is the bound. To pass it, builders would have to be trusted. Upgrades, whose check is a third, were not tried.

## 1 GB onto 105 machines
Each agent and controller had a machine of one core, paced to 200 Mbit/s. In one run, one machine took 48.7 s, and all 105 took 79.2 s: **1.62 times as long.** The first had it in 53.5 s, and the median in 62.9 s.

This time the loads were kept. An agent that only receives used 35% of its core. One that also passes the release on used a median of 77%, with the tunnel. [The run that gave 2.31](spreading.md#on-separate-computers) had two agents on each such core, so it very likely ran out of processor. Here most machines fell idle within 66 s, and about a sixth at 72 to 78 s. Among those last was one at 98%, a quarter of it stolen, and most of the others were near 60%, as if they waited behind it. That fits the known limit that a slow machine slows all behind it in its chain. We changed nothing.
