# Releases of up to 300 GB

**The problem.** A release could take 64 GB, and in the simulator one of 75 GB was never answered.

## What stood in the way

| What | Cause | Now |
|---|---|---|
| The simulator never answered | Its depot kept an upload for ten minutes from the start, where the real one counts from the end. So each was collected before it was saved | It counts from the end |
| The checker called `rolling-out` a lie | It allowed 15 minutes from that to the first hook, and a machine needs 77 to copy and lay out 300 GB | One more second for each 50 MB past 20 GB |
| Limits | 64 GB for a release, and 275 GB for a patch | 300 and 550. Release 3.1 keeps to the old ones, so the ledger asks for level 4 on the ground, the cluster and every relay |
| An upload resumed only within 30 minutes, or ten after a restart | Its chunks were held by a lease in memory. Reading 300 GB again can take longer than that | Its manifest is kept on disk, and sweeps spare its chunks for six hours after the last |

A longer lease was rejected: it spares every chunk that any sweep has touched since, so no dropped release would be freed meanwhile.

A first install of 300 GB of weights, through a relay at 1 Gbit/s, runs after 275 simulated minutes. To play that takes three minutes and 6 GB, so the suite only saves one.

## Memory

One file of distinct chunks of 64 KiB, each mostly zeros, went through two replicas to a site of one computer, as real processes on four cores. So the chunks are as many as in a real file, and the patch is tiny.
Cells are peak resident MB for 1 GB and for 8 GB, in single runs. Other changes came between the rows, and added 11 MB of program to each.

| | Client | The replica that builds | The other | The site |
|---|---|---|---|---|
| Before | 84, 144 | 504, 634 | 139, 217 | 156, 178 |
| Sets of chunks as tables of pointers, and manifests hashed as a stream | 103, 172 | 527, 619 | 147, 213 | 171, 205 |
| Live bytes for each chunk, by a heap profile of the second row | 115 | 300 | 105 | 140 |

**The aim of the same peak is missed.** Eight times the bytes take 1.2 to 1.7 times the memory. Only 12 to 33 MB of that is live. The rest is pooled buffers and the collector's
allowance, which a run of 1 GB ends too soon to fill. My guess that the maps were the peak was wrong at this size: the tables moved it by less than the noise, though they take a fifth of the bytes.

What is left is the manifest, at 36 bytes a chunk in each copy, and the store's index, at 70 to 150. For 300 GB that extrapolates to 0.6 GB at a site and 1.4 GB on the ground, which was not run.
To be rid of it, both must move to disk, as [for many files](large-releases.md). Until then four chunks count as one file in the check that refuses what a node could not bear.
