# Searching over the order of booking

**Problem.** On calm days about half of the mean lateness was order and route. Rank looks only at sizes. In the traces, thirty pairs
missed a window by a piece, behind work for a cluster whose own window was hours away.

All figures are simulated, in minutes, as urgent mean / mean of all, on drawn fleets with seeds from 1. The manual's figures use other seeds.
A few missed windows decide each mean, so 24 draws are good to about 3%, and their urgent mean to about 10%. The link and the planner
changed during this work: compare within a table only. The scheduler without a search is 3d35766.

## The search
When a job is a window later than it would be alone, the node tries moves: a late job up, or a large one to the back. Each order is
booked in full, and kept if it has less weighted waiting. Moves are remembered, so a minute's twenty tries build on the last.

| 24 draws | `day-small` | `ack-loss` | `rush` |
|---|---|---|---|
| Rank alone | 12.0 / 25.4 | 15.0 / 31.9 | 22.4 / 40.1 |
| Search, judged without yielding | 13.2 / 24.3 | 16.2 / 31.8 | 22.8 / 34.4 |
| **Search, judged with yielding** | 11.8 / 23.1 | 14.6 / 31.2 | 23.3 / 34.8 |
| Without yielding, and urgent work only a weight | 12.6 / 25.3 | 16.1 / 30.4 | 24.6 / 34.7 |
| The same with 80 tries | 12.6 / 25.2 | 15.4 / 30.8 | 25.3 / 33.8 |

More tries never helped: 60 every half minute took `ack-loss` from 14.9 / 30.9 to 17.4 / 31.5. A search finds the errors of its model
sooner than it finds better schedules. So we stopped tuning it, and read traces of the latest pairs.

## What the traces showed
Each of these is a way in which the booking believed something false. Rank had hidden most of them.

| The booking believed | So | Mended, it gave |
|---|---|---|
| That a job which ends as its contact does is on time | A small job was moved up, and 17 pairs missed by 6 MB. Ending near the edge is now charged up to two hours | `ack-loss` 16.6 / 31.3 to 14.3 / 31.0; `day-small` 11.7 / 23.6 to 11.6 / 23.2 |
| That contacts of which there was no news had gone by the order now being tried | Gains were found in the past. Those contacts are now booked first, by rank | `ack-loss` 17.6 / 32.3 to 16.3 / 31.5 |
| That such a contact had carried a patch which nobody had asked for yet | A 2 MB patch never left the ground, and six pairs were 520 minutes late | `ack-loss` 16.0 / 31.4 to 14.8 / 30.7 |
| That a relay had delivered nothing since the cluster's last stock | The ground gave up on a job at 18 MB of 20. A relay's stock now lists what was accepted | `day-small`, 80 draws: 21.7 to 21.6. A unit test found it |
| That a piece which the link was mending after a fade would wait for the next window | Its app counted as late already, and was sent last | With the next row, `storm` 14.9 / 26.2 to 12.9 / 24.7 |
| That an app's jobs are in order of age. After a rollback they are not | A job was sent before the one that it builds on | |

Our own first version charged the risk of contacts that were over, without bound. It cost 80 draws of `day-small` 11.6 / 22.9 against 10.3 / 22.0,
and looked like noise on 24.

## Tried and dropped
| Idea | Result |
|---|---|
| Smith's rule for chains, alone | `day-small` 24.3 to 24.0, `ack-loss` 32.2 to 32.9. Kept all the same: a delivered job no longer lends its intents to the next |
| No strict place for urgent work | `ack-loss` 30.9 to 30.1, `day-small` 23.3 to 24.5. Apps that have had an urgent release soon have more intents, which the weights do not know |
| So count a busy app's future intents | `day-small` 23.3 to 24.9. We do not know why |
| Keep jobs with slack off the first 40% of a trunk contact | 23.3 to 23.4, and 30.9 to 30.7 |
| Book an unreliable link at its rate times its reliability | `storm` 11.7 / 22.5 to 12.8 / 25.1. A contact that opens carries all that was planned. Reliability is now a toll on the route, which changed nothing measurable |
| Yield only 30% of the last window, and charge four hours for risk | `storm` 26.1 to 26.0, `rush` 34.2 to 34.1 |

## The rival: pieces that survive a merge
A real patch applies whole, so its sent part survives only if the path keeps it. We tried that in the planner in four ways. None was committed as tried.

| `day-small`, 50 draws; unchanged 9.0 / 23.0 | |
|---|---|
| Cost each patch by the intents that wait behind it, plus 10; plus 40 | 10.1 / 24.7; 9.3 / 24.0 |
| Halve the cost of a patch that has begun | 9.0 / 23.3 |
| Merge only after a step of which a tenth has left | 9.2 / 23.1 |

Bytes saved matter more than early versions run. The fourth way is for rollbacks: when the cheapest path leaves a patch that has been sent,
order one from that patch's target. It took `ack-loss` from 17.6 / 32.3 to 16.6 / 31.4, left `day-small` alone, and is in the planner since 212cee1.

## What limits it
The latest pairs that we read at the end mostly could not have made their window: the trunk opened two minutes before the last hop closed,
a rollback came after the last trunk contact to the right relay, or two urgent jobs wanted one window. We found no idea that reaches half of rank's mean.
