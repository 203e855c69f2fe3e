# A day of the whole fleet, and where its time goes

## The questions for many machines
Written before any was borrowed.

The brief's fleet is 40 clusters of 20 to 200 machines. It has not been run since 4.0 was made, and one computer has neither the process ids nor the disk for it.

1. On a fresh day of `deep-ops`, with kills, power cuts and a partition, does 1099a391 keep every promise? How long does a delivery take beside its limit, in which phase, and who is last?
2. Why does saving 1.2 GB take 19 s when the client and the three replicas have a computer each, and 12 s when they share three cores?
3. On the same computers, what has the work on speed gained for a site of 200 machines, with real software?

[The site of 200](the-site-of-200.md) answers the last two. Once most of that work was in, the first was asked again of 00e00f41.

## The runs
The day is `deep-ops` with the seed 124103: 40 clusters of 21 to 200 machines, 5,638 in all, with 11 relays, 2,070 operations and 150 kills, pauses and partitions. Every node is a real process.

**Sizes and rates were divided by 15,** so the releases were 3 to 270 MB. A ground replica's disk set that: the day took 22 to 23 of its 25 GB, half of it patches. **The clock ran at 90 times the speed,** which fits the day and its last windows, 44 hours, into half an hour. So each real second counts as 1.5 minutes, and work that follows the bytes weighs six times what it would in a real day. No run of this fleet has yet had real sizes.

| | Before, 1099a391 | After, 00e00f41 |
|---|---|---|
| Computers, beside the ground's three of 8 cores | 131 of 2 cores, each with 43 agents and one relay or controller | 45 of 6 cores, each with 125 agents and two or three of those |
| Cuts of about 20 fleet minutes | Six, which dropped unsynced writes: three relays, one controller, and twice every controller of a cluster | Five, which kept them: three relays, and twice every controller of three clusters |
| Cut off for two fleet hours | Every controller of one cluster, one of another, and 172 agents | Every controller of two clusters, and 378 agents |

A cut took everything on its computers, agents included. The ground kept its power. The second run had fewer computers because it ran beside the site of 200, and their data then did not fit the disks that lose unsynced writes. **So the columns differ in computers and faults, and neither shows a gain over the other.**

**Both runs kept every promise that the two checkers judge.** Every computer's share ended with 0, and no node ended by itself. The day has only plain deploys, rollbacks and removals: no stateful app, no hotfix, no lost or full disk, and no change of level.

## Where the time goes
Each figure is of 7,114 pairs of an operation and a cluster, in minutes of fleet time.

| Half, 90%, 99%, last | Before | After |
|---|--:|--:|
| *From the operation* | | |
| Saved | 0.3, 0.6, 2.4, 18 | 0.2, 0.3, 2.0, 7 |
| An empty message could have arrived | 194, 402, 640, 889 | The same |
| **The limit** | **198, 405, 645, 964** | The same |
| **Running on all its replicas** | **213, 439, 740, 1,541** | **213, 439, 715, 1,546** |
| Shown on the ground | 290, 561, 982, 1,690 | 289, 564, 959, 1,690 |
| Each pair, past its own limit | 5.1, 28, 378, 977 | 4.0, 24, 376, 857 |
| The 484 urgent ones | 3.3, 12, 53, 379 | 2.3, 8.8, 202, 377 |
| *Each step, for the two fifths that ran their own generation* | | |
| From the earliest arrival until the rollout began | 2.9, 27, 392, 1,311 | 2.5, 25, 376, 1,318 |
| From then to the first hook or start | 0.4, 0.8, 2.1, 3.7 | 0.2, 0.3, 0.6, 1.7 |
| From then until all replicas ran | 2.0, 3.6, 7.4, 25 | 1.6, 2.8, 4.3, 17 |
| *Means* | | |
| The wait, and times the limit's 217 | 239, 1.10 | 238, 1.10 |
| Lateness, of which the limit forces 3.4 | 25.3 | 24.1 |
| Urgent lateness, of which it forces 2.2 | 9.4 | 8.8 |
| *Until 90% ran, % of the time: computing, disk, withheld, idle* | | |
| The ground's busiest replica | 18, 0, 9, 72 | 16, 0, 3, 81 |
| Computers with a relay | 29, 1, 6, 64 | 24, 0, 6, 70 |
| The other computers | 29, 0, 5, 66 | 25, 0, 9, 65 |
| *Meanwhile, cores that one process used* | | |
| The busiest replica; a relay; a controller; an agent | 1.1; 0.06; 0.06; 0.007 | 1.1; 0.07; 0.07; 0.007 |
| GB on the links | 12.4 | 12.4 |

The limit gives each pair the network to itself, with the outages and later operations known: the soonest that its new bytes could cross the windows and be rolled out. It counts no fault and no competition, so no schedule reaches it. Sending counts as computing, tunnels included. The simulator gave 1099a391 a mean lateness of 20.1 on the same day without the cuts, and 20.7 at the real sizes.

**The fleet waits for windows, and its computers wait with it.** Nine tenths of the mean wait pass before even an empty message could arrive. Half of the patches took under 0.1 real seconds to build or to apply, and none took over 2.1. In the first run's busiest eight hours, the ground's replicas were still idle for 63% of the time or more. On the one other computer that was profiled, over a quarter of the program's processor time went on the logbook's samples, which the fast clock makes 90 times as frequent.

## Why the last were last
Of the first run's minutes past the limit, 59% belong to the 256 pairs that were over an hour and a half past it. In the second run it was 64%, and 285 pairs. Those that we read had missed a window.

- **More work.** The very last were the day's largest apps, of 246 and 266 MB, on clusters whose windows did not hold them. The simulator puts most of its own lateness on the last hop and the trunks.
- **A fault.** All but 72 and 75 of those pairs are as late in the simulator. Of the 72, 14 are of a cluster whose radio lost power in its window. Of the 75, at least 36 are of a cluster that was cut off in its window, and that made the second run's urgent 99%.
- **A silent trunk.** The latest urgent pair, in both runs and in the simulator, was a rollback that needed one patch of 7 kB. That patch had left as routine work, into an outage that no answer could yet have shown. No second copy took the other trunk in time, and the rollback waited 375 minutes while routine releases used its window. With the outage taken out, it was on time. **17f47784 mends this,** and came after both runs.

So faster computers would take a few minutes from the mean, and nothing from the tail. That needs other choices of what crosses which window, or longer windows.

## Seen in the logs, and not traced
None of these broke a promise.

- In the second run only, controllers logged seven times that a patch did not apply, since a piece was missing, when they had counted all its pieces. Each release came in the end.
- In the first, a relay and three controllers warned that a peer seemed to send another link format. All ran one program, and the weather corrupts datagrams. The format is judged before the seal is.
- In the second, the ground's replica warned that a copy of the site had spoken in its name, three minutes after the leader was paused. There was no copy.
- Clusters sent 5.3 and 5.5 kB a day for each machine, against 1.1 simulated, where no samples are taken.
