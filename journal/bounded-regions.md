# Bounded regions, and booking off the loop

## The problem
A region was a connected part of the plan, booked whole for every piece of news and every forecast. One ship that visits the next ocean joins both, so a fleet that roams was one region. At 2,000 sites the ledger's profile showed a booking of 2.3 s, and at worst 7.8, for each saved deploy.

## Regions
| Option | Why not |
|---|---|
| A foreign relay carries only notices | Not built. It gives up one window in ten, and never serves a ship that has moved for good |
| Divide the clusters of one relay too | Not built. Each part would book the whole trunk, and forecasts would be as many times too early |
| Regions of up to 64 clusters, with guests (kept) | |

A cluster belongs with the relay that it sees most. Any other relay that leads to it is a guest in its region's booking, and its queue is merged from each region's by precedence and worth. A piece that two regions want crosses once, with the custody of both. The cost is that each region books a guest's trunk and storage without the others' share. A part of 64 clusters or fewer is booked as before.

Only the ground divides. A relay's share of the charter is bounded already.

## Workers
A booking reads beliefs that change with every datagram, so a worker needs a copy. `Fleet.Detach` makes one for a region. In the profile below, the copies took 2% of the leader's time, on the loop, and the bookings 16%, off it. The old queue goes on meanwhile, and what it sends is struck from the new one. A property test compares a detached booking with a plain one.

Only a region with more than 300 jobs goes to a worker. Small drawn fleets would never reach either bound, so a third of those seeds now set both to 1.

## Forecasts
Booking a new job after all the standing ones would be far too late for a small or urgent job. So each window's cargo keeps its rank, and the new job is booked alone in what better jobs leave. It ignores relays' storage, and cannot say whom it delays.

The first version summed up all of a region's flights for every job. Garbage collection then took 58% of the leader's time during releases to all sites. Looking only at the job's own patches and relays, and searching routes without maps, took that to about 22%.

## Results
The machine had a load of 60 to 320 on 32 cores throughout, and three replicas shared four cores. These are single runs.

| | |
|---|---|
| A deploy to one of 600 roaming sites, with nothing waiting and with 11,680 pairs | 8 ms; 14 ms. The design has 33 and 860 for 25c844c |
| The same with 2,000 sites and 40,000 pairs, over 100 deploys | Median 24 ms, p99 205 ms |
| A release to all 2,000, with up to 40,000 pairs waiting | 2 to 8 s, against a goal of 1. It was up to 12 before the last change above |

The last row's answer has a forecast for every site, so it waits for each to be planned. Signing 4,000 notices is 11% of the leader's time, and is still on the loop, 128 to a turn.

Lateness in minutes, simulated, for two oceans of 40 ships that roam, with 1,561 pairs. One draw, with nominal costs of patches:

| | Urgent p99 / mean | All p99 / mean | Link bytes |
|---|---|---|---|
| One region (795d7bda) | 4.1 / 0.4 | 23.7 / 5.9 | 24.3 GB |
| Two, with guests (955b7d37) | 4.1 / 0.4 | 23.6 / 5.9 | 25.0 GB |

The added bytes are spare copies. That draw's trunks are not full, so it does not show what booking a guest's trunk twice may cost.

`sweep.py day-small 801-806`, with 3,141 pairs, for each change beside its parent. The two pairs have different costs of patches, so compare only within one.

| | Urgent p99 / mean | All p99 / mean |
|---|---|---|
| Before [shares](shares.md) (7e7854a7); after (006ef23b) | 402.4 / 9.9; the same | 493.8 / 31.3; 493.8 / 31.7 |
| Before these changes (795d7bda); after (955b7d37) | 402.4 / 10.0; the same | 493.9 / 29.8; 493.9 / 30.5 |

Both means rose a little, in routine work only. Three to six pairs that miss a window would explain that. Six draws cannot tell it from chance, and we did not trace it.
