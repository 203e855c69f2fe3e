# Real processes against the simulator

**Problem.** The scheduler was tuned in a simulator that models patches, disks and links. Its figures count only if real processes agree.

They do. `deep-ops` on 197 machines gave the same routine p99 as the simulator, and a mean 2.4 minutes higher ([figures](measurements.md)).
We expected the ground's single event loop to fall behind at 100 times real time. Its leader used about one core, and the slowest save
took 3.5 wall seconds. On fresh draws of `day-small` real runs beat the simulator (means of 16, 35 and 15 against 25, 40 and 23, at an
earlier commit), and on `day-small` itself (17.0 against 24.7). Real links carried 9% fewer bytes there. The cause was the
simulator's model of patch sizes, which was wrong for images ([simulator.md](simulator.md)). With that mended and the scheduler of
[yielding.md](yielding.md), both give a routine p99 of 265. The real mean is now the higher, 19.0 against 15.1, in one run on a machine whose load reached 156; we did not trace that.

## What went wrong
- We meant to divide sizes by 10. Each machine had 24 GB free, so we divided by 20. Even so, a ground replica had used 11 GB before the first op.
- A run of one 1 GB release onto 190 machines never began: copying files to the hosts outlasted the start time that we had given them.
- With 991 hosts, the run took over three wall minutes to end after all was settled.
- In that run, three of 8,000 preinstalled instances restarted before time zero, and both checkers reported two clusters as nearly down.
- Its "power loss" was SIGKILL, since cutting a host's power would have taken that host's record too. Real power loss was tested on eight machines ([custody-by-state.md](custody-by-state.md)).

## Keeping hosts in step
We took the slow end for a quadratic wait. It was linear, and of our own making: each host polled the ground, the interval grew by 50 ms a
host to spare it, and each then lingered for three intervals. That is 50 s and 150 s for 991.

| Option | Verdict |
|---|---|
| A later start time | Idle machines cost as much as busy ones, and any time can be missed |
| A late host joins a running scenario | Its preinstalled apps are not running at zero, so the record is wrong from its first line |
| Each host watches the ground | Mends the end but not the start, since nodes need their clock before the ground is up |
| A barrier on the first host | Chosen. It carries only arrivals and a time. Shared runs now set up as one computer does, under an early clock |

## The three restarts
The agent drew a port, checked that it was free, closed it and started the app. Until the app bound it, any other start on that computer could
draw it too. With 8 agents on each of 991 hosts and 12,768 ports, 2.2 such pairs are expected. 150 agents with three apps on two cores showed
one restart in each of two runs (60 agents with eight apps showed none), and once apps told the lab their last words, it read `bind: address already in use`.
One agent starting two apps had the same fault, and one app could then pass the other's health check. The logs of the large run are gone, so the match
with it is by symptom and count.

| Option | Verdict |
|---|---|
| Remember ports in the agent | Misses other agents on the computer |
| Keep the port bound, without listening | An app that does not set `SO_REUSEADDR` cannot bind it |
| Pass the app a listening socket | Every app would have to know |
| Hold an abstract socket named for the port | Chosen. Its scope is the network namespace, as the port's is, and it leaves nothing behind |

The record was wrong too. It put a start and a stop from before the scenario at zero, among 200 other starts, so the order of the lines
decided what the checker saw. Negative times would have been true, but the format puts preinstalled starts at zero. The record now opens
with what runs at zero. So that this hides nothing, an instance that ends earlier fails the run by name, and one that saw damaged files stays in.

## The next limits
A ground replica's disk, and the time to replace many replicas one at a time. For lateness, link capacity: see [scheduling.md](scheduling.md).

## Against the first delivery, before the runs alternated
At c042610 and `--speed 100`, with old and new overlapping on one 8-core machine, three draws of `day-small` gave means of 16.4, 34.7 and 14.6,
against 392, 373 and a run that never delivered some pairs. The alternating runs in [real-runs.md](measurements.md) replace these.
