# Spreading a release through a cluster

## The problem
Three controllers sending 1 GB to 200 machines take 67 times as long as for one. The goal is twice.

## Options
Agents ask a controller for a place in a line, and serve each chunk as soon as they have it. A BitTorrent-like swarm was
not built: on a LAN of trusted, equal machines, its bitmaps and choking buy nothing that a fixed line does not.

`BenchmarkSpread` limits every uplink so that one machine takes 8.0 s. Single runs, in one process on a shared machine:

| Line | 16 MiB, 200 machines | 128 MiB, 40 machines |
|---|---|---|
| Binary tree, two roots that pick a controller (commit fd9acf3) | 17.7 s | 18.6 s |
| Two chains, likewise | 23.0 s | 16.9 s |
| Each controller given its own roots: a tree below 64 MiB, chains above | 17.3 s | 8.9 s |

## What was learned
A tree cannot beat twice, since each parent sends two copies. Chains were expected to give about 1.1 and gave 2.1. The
likely cause was that both roots took the controller that answered first, and shared its uplink; assigning the
controllers removed the factor of two.

Chains lose on small releases. Each hop holds back about one large chunk on each of four streams, whatever the network's
speed, so 67 hops cost about as much as 50 MB more of release. That sets the threshold.

A slow machine slows all behind it, and a chain has more behind it than a tree. That was accepted, since the line is
advice: a frozen elder is passed over after half a second, a stalled one after five, and the controllers are always next.
Chains of 67 machines with a release large enough to use them have not been measured.
