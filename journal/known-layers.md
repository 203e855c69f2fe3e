# Work follows the change, for images too

A change to an image's small top layer took 12 s, where a registry takes 0.2. The client inflated every layer and read it
again to inspect it. The ground read it too, and after 700 ms the client had the other two replicas repeat that. For three
edited files, the agent wrote the whole layer.

## Figures

The image is a PyTorch environment of 1.2 GB as one gzip layer of 378 MB, under a small one. The whole fleet ran on eight cores of
an otherwise quiet computer, with the same deploys of a directory running on eight others and sharing its disk. The link was open, at
1 Gbit/s. 2b1b8942 and 783b845d ran alternately, three times each. Cells are medians, with ranges. 783b845d has other changes to
building and applying, so only the save and the agent's part are this entry's.

| Seconds | 2b1b8942 | 783b845d | Ratio | Target |
|---|--:|--:|--:|--:|
| Top layer changed | 11.8 (11.5 to 14.2) | 2.8 (1.8 to 3.3) | 0.24 | 0.12 |
| its save | 10.9 | 0.9 (0.5 to 1.1) | 0.08 | |
| Three files edited | 15.0 (14.9 to 15.1) | 7.2 (5.7 to 7.6) | 0.48 | 0.4 |
| its save | 10.6 | 3.7 (3.3 to 5.1) | 0.35 | |
| its agent | 4.3 | 2.5 (2.3 to 3.1) | 0.58 | |
| Install | 38.3 (35.0 to 44.6) | 23.2 (22.5 to 31.1) | 0.61 | 0.35 |
| its save | 14.2 | 6.2 (6.2 to 10.3) | 0.44 | |

| Core-seconds | Top: before | After | Edit: before | After |
|---|--:|--:|--:|--:|
| Client | 12.6 | 0.7 | 11.9 | 11.4 |
| Ground | 7.7 | 0.4 | 7.8 | 3.3 |
| Agent | 2.2 | 2.1 | 8.1 | 5.9 |
| MB that the agent wrote | 4 | 1 | 1,278 | 13 |

**All three targets are missed.** The quickest runs were 0.15, 0.38 and 0.59. The slower runs of the top layer came while the
controllers were still storing the install (up to 995 MB written during that step), or while the other fleet wrote.

The least for an edit is about 2.7 s. The client, the ground and the agent each check the layer's SHA-256, one after another, and
one such pass is 0.78 s on one core. The rest is reading the archive and starting the app.

## What was built

**One pass.** Hashing the blob, inflating, hashing the tar, inspecting and cutting each have a goroutine, and chunks are read ahead on four.

**The ground's memory.** What inspection learns of a layer is kept under the hash of its chunks *and* its claimed digests. So a false
claim has another name, and is read and refused. A replica tells the other two without waiting. Asking them instead would have
put a round trip, or a frozen peer's timeout, into each deploy with a new layer.

**Known layers.** The client asks by the tars' digests. The ground looks in the app's last twelve releases, for a deployer of that app.

| Option | Why not |
|---|---|
| A cache on the client | A prototype gave 1.7 s, and CI has none |
| An index from digest to chunks, filled by clients | One false entry would reach everyone |
| An index that the ground fills, for all apps | Whoever knows a layer's chunks can deploy it, so each entry needs its readers, kept in step with removals. It would save only an app's first deploy |

The client never depends on the answer: if a replica lacks a chunk, the layer is pulled and inflated then. A stolen ground can
only make a deploy fail, since each machine checks the digest.

**A busy replica.** The client names its request, and asks after it three times in each 700 ms. An interim answer (102) would need no
questions, but proxies cannot be relied on to pass one. A longer fixed wait would delay every failover. The question needs a majority, so
a replica that is cut off never says yes, and the client believes it for only 2 s and a second for each 50 MB.

**Inflating on several cores** (`content/gunzip`). With all else overlapped, one core's inflating was 8.4 of the client's 16.4
core-seconds, and nearly all its wait. We know of no Go library that inflates one member in parallel. Splitting at members would have
served this measurement, whose layer has 19, and hardly any real image. So pieces are decoded from guessed blocks. On four busy cores the layer took:

| | Seconds | Core-seconds |
|---|--:|--:|
| klauspost/compress | 9.1 | 9.2 |
| `gunzip`, loading its bits for each symbol | 3.0 | 8.9 |
| With a buffer of bits, and a quicker search | 2.6 | 7.4 |

It takes about 100 MB, so machines keep the library.

**Differences on the agent.** A new layer is compared, file by file, with the likest one that the machine has, and only what differs
is written, in a layer above that. Hard links would have been simpler, but loaders refuse a file with two, and a link changes the running
release's ctime. `differences.go` works out what the base must not show, and writes the layer whole where that cannot be done or under half
of the base is used. 2,000 drawn pairs of layers showed just what one tree would. Sealing a new layer now counts as its first full check.

## What stands in the way

- The agent reads every byte of every layer before each start: 2 core-seconds and 0.7 s, even for a new top layer.
- A local archive's compressed blobs are still cut and hashed, though not inflated: most of the client's 0.7 core-seconds. The archive's id
  is what `apply` and a repeated request go by. A known layer in a registry is not touched.
- A file with a new time is written again, since Python's compiled files go by it. So an image that is built without fixed times gains nothing on the agent.
- A layer within a plain tar inside a Kubernetes release has no chunks of its own, and is inspected each time.
- An install is bound by making, sending and applying, which took 7 to 21 s of it.
