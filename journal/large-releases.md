# Memory for releases of very many files

## The problem
Applying a patch should take under 512 MB. Bytes stream, but every file costs an entry, a place in the chunk index and, while it is
being patched, a node. A release of 500,000 files was installed and upgraded through real nodes, and each process's peak was read.

| Change | `deploy` | Ground | Controller | Agent | `patch make` | `patch apply` |
|---|--:|--:|--:|--:|--:|--:|
| None | 507 | 1,324 | 832 | 754 | 1,141 | 649 |
| Garbage limited to 64 MiB or 25%; one copy of a manifest; no list of files to write | 361 | 893 | 534 | 326 | 928 | 417 |
| 15% in place of 25%; a node's small fields packed | 372 | 832 | 534 | 327 | 873 | 392 |
| Packs sealed at 65,536 records; two lists sized beforehand; a smaller node | 371 | 802 | 466 | 308 | 857 | 377 |

I took the controller's peak for the upgrade's, with two manifests in memory. `GODEBUG=gctrace=1` showed that it was the first
install's, where every file is new and has a node and a run, about 330 bytes together.

## Why not a memory limit
`debug.SetMemoryLimit` needs a number that fits every machine. Once more than that is live, the collector takes half the processor.
Setting the collector's percentage after each cycle bounds only the garbage, and costs a small heap nothing. It replaced a fixed 25%
that applied only during large builds. Relays do not use it: a large heap there is custody, and collecting it more often costs throughput.
On three rounds of the `deep-ops` mix, run alternately with `GOGC=100`, the leader used 8% and 15% more processor for it.

## What is left
Memory still grows with the count of files, so the limit of 2,000,000 cannot fit in 512 MB. That needs manifests read from disk.
At 1,880,000 files, with the store and the patch code alone in a process, the peak was 1.7 GB to install, 1.3 GB to upgrade and 3.1 GB to make the patches.
Of the upgrade's live heap, the two manifests were 540 MB and the chunk index 230 MB. The install had 640 MB in nodes and runs. So no one change is enough: all three would have to move to disk.
Mapping them from a file was rejected, since a path that outlived its manifest would end the process. A lower limit would refuse what 7496711 accepts.
Making a patch gives every file of both releases a node, changed or not, which is most of the ground's peak.

The aim of 128 MB for real programs is still missed, at 128 to 236 MB on the tuning pairs. That memory is a unit's source, target and
models, which are outside the heap and are fixed by the patch's format.
