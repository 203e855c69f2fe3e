# An agent's work follows the change

## The problem
An upgrade wrote the whole tree, and then read it twice in each replica's turn, once while the replica was down. With 112,000 files of which few change, `shared/stages` showed an agent using 11 core-seconds for a patch of 20 kB.

All figures are single runs on four cores of a machine whose load was 50 to 100, with the whole fleet on those cores. "Before" is the program just before this work.

| 112,000 files, three machines | Before | After |
|---|--:|--:|
| A replica is down | 1.24 to 1.59 s | 0.26 to 0.28 s |
| Between two starts, less `minHealthy` | 2.4 and 2.9 s | 0.54 and 0.51 s |
| The whole upgrade | 22.6 s | 13.0 s |
| An agent writes | 522 MB | 41 MB |
| An agent's core-seconds | 10.7 | 3.9 |

The quick check then became parallel, which took each of a turn's two from 0.25 s to 0.08 to 0.12. Its first version let goroutines that only waited for subdirectories use up the limit.

## Laying out
`BenchmarkTrees`, on two cores: writing 2.15 s, linking 1.19 s, reading 0.48 s. So an upgrade takes 1.7 s, and 1.07 s on an agent with four. The first two also gain from keeping a directory open and calling `openat`, where `os.Root` walked each path: three first installs took 3.8 core-seconds each, from 5.8.

| Option | Verdict |
|---|---|
| Update the oldest kept tree in place | Not built then, and [built since](machines-share.md#trees). An app's first upgrade has no spare tree, and a rollback during the rollout would lose its own |
| Reflinks | ext4 has none |
| Hard links from the last tree | Chosen, and [given up since](bugs/releases-shared-inodes.md). It also saves the space. Only files that the app cannot write are shared, so an agent without root writes them all |

A damaged file in the old tree is linked, and then fails the full check, after which the tree is written afresh. Deleting an old tree changes the ctimes of the new one's files, which costs one more full check.

## Checking
The prototype trusted inodes and ctimes for an hour after writing. Here every start has a full read of its own, at most two minutes old, and the controller tells the next machines to make it during the turn before.

- The stamp is taken *before* the read, and a clock tick is waited out, so a change during the read is not sealed in. With whole-second ctimes there is no seal.
- A shared mapping can change a file with no new ctime. So nothing is sealed beside an instance that could write there. Read leases would show that exactly, at an `open` for each file; they were not needed.
- A start uses the seal up, so a crash is always followed by a full read.

What was weaker, [until each start read its bytes again](bugs/start-trusts-an-old-check.md): a fault beneath the file system is looked for up to two minutes before the start, where it was two seconds. Any design that moves the read ahead has that. The old second read mostly came from the page cache.

## Images
| Option | Verdict |
|---|---|
| Link a merged root from a cache of layers | Not built. Containers would see link counts above one, which cron and gzip refuse |
| Convert whiteouts ourselves, and unpack layers side by side | Not built. An upper layer's path may lead through a lower one's link |
| Apply each layer through an overlay on those below | Chosen. The unpacker is unchanged, and a drawn test compares the stack with one tree |

For 865 MB with one layer of 284 MB changed, an agent takes 1.8 to 2.3 s, with the full read of the other layers, and the replica is down for 0.1 s. A first install took 6.3 and 5.7 s, and 4.7 once layers were read on a second goroutine and resolved directories were remembered; those two were not timed apart. Unmounting failed with `EBUSY` once in about a hundred images, probably because another test's fork held a file, so it is lazy.
