# Spreading a release through a cluster

## The problem
Three controllers sending 1 GB to 200 machines take 67 times as long as for one. The goal is twice.

Agents ask a controller for a place in a line, and serve each chunk as soon as they have it. A BitTorrent-like swarm was
not built: on a LAN of trusted, equal machines, its bitmaps and choking buy nothing that a fixed line does not.
A rollout tells every chosen machine to fetch at once, before the hook and before its turn, so they all join the same line.

## The shape of the line
First in one process, with every uplink limited so that one machine takes 8.0 s:

| Line | 16 MiB, 200 machines | 128 MiB, 40 machines |
|---|---|---|
| Binary tree, two roots that pick a controller (commit fd9acf3) | 17.7 s | 18.6 s |
| Two chains, likewise | 23.0 s | 16.9 s |
| Each controller given its own roots: a tree below 64 MiB, chains above | 17.3 s | 8.9 s |

A tree cannot beat twice, since each parent sends two copies. Chains were expected to give about 1.1 and gave 2.1, because
both roots took the controller that answered first.

From the 23.0 s we concluded that 67 hops cost as much as 50 MB more of release, and kept the tree for small ones. That was wrong.
The figure included the shared controller, and we never measured it again. On 200 real agents, each in a network namespace
with a kernel rate limit, over the time for one machine:

| Release | Tree (commit e324349) | Three chains |
|---|---|---|
| 20 MB at 20 Mbit/s | 2.26 | 1.20 |
| 5 MB at 10 Mbit/s | 2.83, with the threshold lowered | 1.55 |

The hops cost 3 to 4 MB there. So the tree is gone, and the line begins at 4 MiB, where going without costs a gigabit LAN about two seconds.

## A frozen machine
When one freezes, everyone behind it hears nothing. They all timed out together and moved up to their grandparents, which split the
chain in two, and the halves then shared one uplink. In one process, 45 machines, 24 s for one copy, frozen 2 s in; seconds until all the others had it:

| Rule | None frozen | One | Three in a row |
|---|---|---|---|
| Move after five silent seconds; two elders known (commit 22dee09) | 25.9 | 46.8 | 47.1 |
| The same with eight elders, and two streams of 1 MiB batches | 25.9 | 51.7 | 52.9 |
| Move only if the silent elder also fails a probe; four streams of 1 MiB batches (kept) | 25.9 | 32.5 | 32.6 |
| The same with two such streams | 25.9 | 31.2 | 32.2 |
| The same with one stream of 8 MiB batches | 25.9 | 30.8 | 31.8 |

- We kept four streams, since one is bound by one core on a fast LAN. Unlimited, 1 GB reached one machine in 1.9 to 2.0 s with either size of batch.
- The probe alone, with the old 8 MiB batches, was no better than before: 100 s against 95 in an earlier form of this test. Our reading is that a
  member that moves cuts its batches afresh, so chunks came up to 32 MiB out of order, and those behind it timed out after all.
- When a copy takes only 8 s, the old rule was quicker by about a second, since the machine ahead finishes during the wait.
- An elder that answers and never sends, as with a hung disk, now costs 30 s and not 5.
- A slow machine still slows all behind it.

## On separate computers
105 virtual machines of one core, with two nodes on each, gave 2.31 for 1 GB ([figures](measurements.md#one-release-onto-many-machines)).
Even the first machine took 77.6 s, against 46.3 s alone, and no agent left its place. So the length of the chains explains at most the
other 30 s. Two agents and the network's tunnel shared each core, and the lab's pacing makes up for only 10 ms of delay; either could be the cause,
as could the disks. Neither logs nor load were kept, so it is not known. Here, nine hosts pinned to a core each, with no tunnel and data in memory, gave 1.02.
