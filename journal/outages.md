# A cluster that is silent against the plan

**Problem.** The ground cannot tell a deaf cluster from one that is only unheard, so it must go on shipping. For the busiest cluster of `deep-ops`, a day of
outage cost 43 s of the simulator's processor, against 15 in contact, and the links carried 79 GB a day for 5 GB of releases. An earlier attempt presumed
everything delivered after a day, and the returning cluster missed its first window ([piles](piles.md)).

A profile gave 41% to bookings. Some 800 patches looked undelivered, so each node booked them all every minute or two. Each booking then moved them
to whichever relay had the next window, which evicted others, which were sent again.

## What was tried
Twenty simulated days, of which nineteen are an outage, on a loaded machine. Lateness is in minutes after the return. Each row adds to the one above.

| Design | Processor, s | GB on links | Urgent mean | Urgent worst | Mean |
|---|---|---|---|---|---|
| As it was | 788 | 1,305 | 25.7 | 272 | 130 |
| Leave dormant patches out of bookings, and repeat them only daily | 518 | | | | |
| Book a region of silent clusters every 8 minutes; gather built patches (f3db490) | 255 to 301 | 660 | 62 to 67 | 280 | 169 to 185 |
| Evict presumed pieces by priority | 291 | | 21.7 | 114 | 152 |
| **Presume urgent pieces only if the others are not enough** (08b6f84) | **300** | | **15.7** | **46** | **140** |

A patch is dormant once it has been wanted for 36 hours and lies at a relay that has a last hop. Unlike a presumption, that gives up no custody, and the relay goes on
offering it, so a near cluster gets it seconds after it returns. Urgent pieces are never dormant unless presumed, since they must be at the relay with the next window.

We thought dormancy alone would do. It halved only the bookings, since a quarter of the apps have an urgent deploy every day and so stay awake. We also thought
the churn was pure waste. It had been keeping urgent chains in the caches by luck, and the third row lost that. The last two rows put it back on purpose. The mean is still 7% worse than it was.

## The unheard cluster was not being served
The small tests passed, but on this workload a cluster that heard and was not heard had a routine p99 of 2.5 days after ten, and four apps stopped for good.
We suspected the relays' storage. A dump of each node's pieces showed that the ground was patching from releases which the cluster had gone on from and deleted, in two ways.

- A deploy in mid-batch is shipped if a window cannot wait. The next one was then patched from the batch before. Now the planner keeps the end of the shipped path as a base.
- A fold that started from nothing left the reported release out of the shipment, so the cluster deleted it. A later fold started from it again. Now it is no base until it is reported afresh.

After ten days the routine p99 is 363 minutes, and the worst 782.

## The full winter
180 days at 08b6f84, one run each, side by side. No promise was broken. `TestAWinterOfDeepOps` plays the same.

| | Processor, s | The urgent fix ran |
|---|---|---|
| In contact | Stopped unfinished at 4,844 | |
| Unheard | Stopped unfinished at 5,063 | |
| Planned absence | 613 | 171 minutes after its floor, in the first window that could carry its base |
| Outage | 2,609 | 9 minutes after its floor, in the first window |

In the outage the ground had 1,110 generations in memory from day 14 on. On days 90, 120 and 150 it had 73.8, 74.1 and 74.3 GB of releases, and 46.2, 46.3 and 46.1 GB of patches.
Of the 16 apps whose urgent deploys had waited, 13 ran in the first window, and the last after 270 minutes.

The run in contact flatters the comparison. Of its time, 54% went on sorting the relays' caches, in which small patches that nobody wanted had piled up for months. A relay now
keeps 4,096 of those, and the winter was not run again after that. Without that work, contact had used 2,240 s when it was stopped, so the outage cost at most about 1.2 times as much.
Over ten days the two took 142 and 108 s. A repeat of the outage at a76d751, also without the bound, was stopped unfinished after 3,900 s; we did not find out why it was slower.

With all twelve clusters of the region and only the busiest cut off, ten days took 1,879 s against 1,085. The others still need prompt bookings, and those
include the silent one's urgent and recent patches. The others' mean routine lateness rose from 10.6 to 11.5 minutes.
