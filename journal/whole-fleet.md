# The whole fleet on separate machines, again

**Problem.** Recovery, the links, the scheduler and the patches were all rebuilt, and checked mostly in the simulator. Three things had also gone wrong in the last large runs: hosts' clocks, instances' ports, and status that was far later than simulated.

The machines were virtual: three of 8 cores for the ground, and 27 of 4 cores for everything else. Each row is one run, on a seed that nothing was tuned on. Every host exited with 0, and both checkers found no broken promise.

| Scenario | Commit | Urgent p99 | Routine p99 | Mean | Status p99 | Link GB |
|---|---|--:|--:|--:|--:|--:|
| `deep-ops` 9301, divided by 20, speed 100 | 1c036f4 | 228 | 411 | 25.7 | 43.3 | 9.21 |
| The same, simulated | | 203 | 410 | 21.4 | 9.8 | 9.20 |
| `status-flood` 9302, divided by 10, speed 100 | d097998 | 351 | 351 | 18.5 | 3.0 | 0.365 |
| The same, simulated | cdf4223 | 346 | 346 | 13.4 | 0.6 | 0.367 |
| 8,000 agents upgraded and rolled back, one cluster's controllers cut off, speed 30 | d097998 | 41.0 | 79.9 | 49.7 | 0.1 | 0.014 |
| The same, on 40 machines | 215b4cb | 43.1 | 82.1 | 50.5 | 1.2 | 0.014 |
| The same, simulated | da3984e | 42.9 | 81.9 | 41.1 | 0.0 | 0.014 |
| `storm` 9304, speed 100, on one machine at a load of 35 to 100 | 4b6dfca | 236 | 581 | 25.2 | 442 | 3.62 |
| The same, simulated | | 12.3 | 581 | 17.6 | 0.2 | 3.93 |
| `drift` 9305, beside it | 4b6dfca | 11.7 | 356 | 18.9 | 3.6 | 2.38 |
| The same, simulated | | 9.8 | 354 | 15.0 | 1.5 | 2.31 |

`storm`'s urgent p99 is its second latest pair of 107; the latest took 273 minutes in both. Its status p99 was not traced.
The run of 8,000 agents was meant for 1,000 machines. We could get no more than 40 at once that day, so it has not been repeated at that size.

Hosts' clocks ended as much as 85 ms from the first host's, which is 8.5 s of fleet time. The lab's correction left no false finding. No instance lost its port.

## Why status is later than simulated
I expected reports that just missed a window, or that waited for their budget. Neither was it: reports of the late clusters reached the ground about once a minute throughout.

359 pairs were shown over ten minutes late, and 301 of them were of one app, which had 249 operations that day. A skipped generation counts as shown only once a status row is settled.
When a cluster comes into contact, that app's generations arrive faster than they roll out, so each rollout is followed at once by the next. On one cluster every report for 44 minutes said `rolling-out`, from generation 62 to 172.
Our reading of the simulator's better figure is that its instances start in no processor time, so the rollouts catch up and a report falls between two of them. At speed 100, each wall second of a real start weighs 100.

Without that app, p99 is 8.2 minutes, and 3.2 simulated. So no news was delayed, and the row was true. We changed neither side: holding a rollout back so that a report can call the last one settled would cost real lateness, to improve a figure.

The simulator's own worst case has the same cause. It went from 5 minutes to 365 over a round of fixes, and was 556 after the next, with p99 at 1.2. All 18 pairs of that run that were over 15 minutes late were traced.
Each had been skipped or displaced, on one of four clusters. In each, a later generation was still rolling out, or turning back, when the window closed. The last report of that window said so, and it arrived at the plan's earliest time.
So the worst case is the gap to the next window, whenever a window happens to close in mid-rollout.

An earlier run on 29 machines gave a p99 of 155 minutes, against 2.4 simulated. Its record is gone, so it cannot be traced. It needs 81 such pairs of 8,044, where the run above had 301 from one app.

## What the runs found
| Seen | Cause | Change |
|---|---|---|
| Controllers named sound machines as second computers, 51 times in `status-flood` | A busy or frozen controller finds dials in its queue that the machine has given up. One waited behind the machine's live session, and that was the whole test for a copy | A copy is named only if both connections live through the wait. The run on 40 machines named none; `status-flood` was not run again |
| After a healed partition, two controllers began three epochs in a second | Their patience had run out while they were cut off | The third gets its time after a heal (69d342d) |
| Set-up failed with 300 agents on each host | They all start their app at once, and had ten seconds | A preinstalled app has three wall minutes. The scenario's own deploys are as before |
| Hosts were up to five seconds late for time zero | The lab allowed 15 ms for each node's start | 60 ms |

## Power cuts while a controller is replaced
Twelve machines of one core: the ground, a relay, three controllers, two standbys and three agents, on the wall clock. Four apps of 10 MB were deployed 461 times in 15 minutes. Each cut dropped all writes that were not synced.

One controller died for good. Within a second of a standby's taking its place, the whole cluster lost power, and three times more in the next 42 s; that standby's disk was held to 3 MiB/s. Then a second controller died, and the ground and the relay each lost power.
When the second standby took over, the cluster lost power three times again.

No deploy failed or was lost. None of 422 hooks ran twice, none of 1,324 starts was out of order or damaged, and status never went backward in 942 reads. Every app ended on its newest generation.

## One release onto 200 machines
With five or six nodes on each of 37 machines, and each node paced to 200 Mbit/s, 1 GB took 45.4 s onto one and 71.2 s onto all: 1.57 times. The first of the 200 had it in 46.7 s, and the median in 62.5 s.
The earlier 2.31 was on machines of one core with two nodes each, where even the first took 77.6 s. Nothing was changed for this, so that figure was probably of its hosts.
