# Sending a patch in parts

**The problem.** A patch's id and key covered all its bytes, so nothing left until all was made, checked and stored. [That was an eighth to a third](real-sizes-timed.md#the-run-before-patches-went-in-parts) of a delivery on one computer, and [all of twice the limit](where-the-time-goes.md) for an upgrade on many.

## The options

| Option | Verdict |
|---|---|
| A chain of releases, each with more of the target's files | Not built. It cannot divide one large file, and each step would count against quotas and retention |
| A patch for each 64 MB of the target, perhaps on different builders | Not built. Each would plan and match alone, which costs bytes, and a file's place in the release would be known only to one |
| **The same bytes, cut at fixed offsets** | Chosen. No patch grows by a byte, the format is unchanged, and links and relays see ordinary patches |
| Keep the client's zstd frames as the patch and the stored chunks | Not built: see [below](#compressing-once) |

A part has 4 MiB, or a sixth of all before it. So 94 MB are 15 parts and 449 MB are 25. Making is deterministic, and so are the cuts and keys. A patch that is made again therefore has the parts that have already crossed.

- **What is checked.** The ground already applied a patch as it was written. A part is now stored once every unit in it has been decoded, and has given no chunk that the target lacks. The last part waits for the whole check, and a cluster can finish nothing without it. Members of archives can be compared only at the end, so a builder's parts stop at the first. A replica's own go on.
- **Where the parts so far are kept.** In the replicated catalogue, at one commit each. Kept on the leader alone, they would be recalled by the next leader's first shipment.
- **Keys are chained.** A cluster counts a used patch's pieces as held. Two patches with a like part would otherwise share its id, and the second would wait for ever.
- **When to cut.** The first rule was "at the two quickest efforts". But random bytes cost the same at every effort, and get `best`. The rule is now that some cluster's last hop opens before the patch would be made.
- **A wrong guess.** The first real run shipped nothing. The planner took a patch with no key of its own for one in the clear.

Simulated, 1 GB crosses links of 20 MB/s from a ground of one core (`TestALargePatchCrossesWhileItIsMade`):

| Seconds from the deploy until it runs | Whole | In parts |
|---|--:|--:|
| No fault | 127 | 95 |
| The ground's leader is killed at 50 s | 155 | 113, with 0.2% sent twice |

## Fixed waits

Parts alone gained nothing on real processes. Traefik's install took 8.4 s on four busy cores, of which 3.3 came after the patch was made. A log of every piece showed the links idle for 2 s, and then two last pieces, exactly 3 s after the last booking. A full socket buffer had dropped datagrams, the link had given those pieces back, and its queue stood for `replanGap`. That could happen again on the next hop. With that mended, the same install took 5.8 s. These are single runs.

| Wait | Was | Is |
|---|--:|--:|
| An idle link's queue, after new work. This was the 1.5 to 2.7 s in which 4.7 MB of `java upgrade` did not leave | 3 s | 20 ms, or 10 for each job of the region |
| A trunk's or an idle link's queue, after a lost piece | 3 s | The same |
| Between two shipments on a quick route. A relay passes on no piece that none lists | 400 ms | 50 ms |
| A controller's two looks at a patch before it begins to apply it | 500 ms | 100 ms |

### With datagrams lost on purpose
This is `fullsize go` with 3% of the datagrams lost in bursts of 30 on the trunk and on the last hop, and 3% of the trunk's answers in bursts of 3. Four cores of a machine at a load of 40 to 80 ran the two programs alternately, three times each. The load makes whole times useless, so these are the seconds from the finished patch to the last piece.

| | Install, 94 MB | Upgrade, 60 MB |
|---|--:|--:|
| Before, with the [link's repairs](link-repair.md#the-end-of-a-transfer-on-a-trunk) | 3.1, 6.0, 3.1 | 3.4, 3.3, 3.3 |
| After | 2.1, 1.7, 1.4 | 2.8, 1.2, 1.9 |

None of the twelve had the stall of half a minute or more that was seen on 500 computers. That is one relay and one site, on one computer.

## Hashing a chunk once

Every read from a store hashed the chunk with SHA-256, though the same process had hashed it seconds before. Over the three deliveries of `env`, such reads took 5.3 core-seconds on the ground, 5.3 on the controllers, 3.3 on the agent and 2.4 in the client, about two thirds of it for the hash. A process now keeps a keyed 64-bit sum of each chunk that it has seen to be right, and checks later reads by that. Whatever arrives from another process is still hashed, and so are scrubs and each tree before a start.

Alone, this was not timed. With the rest, the agent's core-seconds for the edit went from 4.9 to 4.3 (medians), and its time did not change.

## Before and after

`fullsize env java go weights`, by [the same method as before](real-sizes-timed.md#method), on eight cores of a machine that ran nothing else. 7399695d and 83bd0389 ran alternately, three times each. The host withheld up to 19 s of processor in a run, and the first old run ran out of time in its last row. The new commit also has other work, among it the opening of some jars at `raw`. `image` and 3.1 were not run.

| Seconds | Before | After | Ratio of medians | The link alone | Core-seconds after, over 8 |
|---|--:|--:|--:|--:|--:|
| env install | 28.3, 19.0, 14.8 | 19.2, 11.9, 17.0 | 0.89 | 2.4 | 13.0 |
| env edit | 4.2, 2.8, 3.1 | 3.3, 4.6, 2.9 | 1.06 | 0 | 1.3 |
| env upgrade | 19.7, 14.1, 13.8 | 15.6, 13.4, 10.7 | 0.95 | 0.5 | 7.8 |
| java install | 9.4, 8.2, 10.5 | 10.1, 7.7, 10.0 | 1.06 | 3.5 | 8.0 |
| java upgrade | 1.8, 3.0, 2.9 | 1.5, 1.3, 1.5 | 0.52 | 0.04 | 1.0 |
| go install | 5.7, 5.6, 5.9 | 4.0, 3.6, 3.8 | 0.67 | 0.8 | 2.7 |
| go upgrade | 6.1, 3.7, 6.3 | 5.0, 5.2, 5.1 | 0.84 | 0.5 | 3.8 |
| weights install | 10.9, 8.0, 10.2 | 9.7, 9.5, 10.2 | 0.95 | 3.3 | 7.5 |
| weights upgrade | -, 12.4, 10.8 | 11.1, 8.1, 9.9 | 0.85 | 2.1 | 7.9 |

Only `java upgrade` and `go install` lie wholly below the old range. In the geometric mean, these four installs take 0.88 of the time, and the upgrades 0.77. [Timed against 3.1](real-sizes-timed.md#results), **the aims of 0.35 and 0.45 are missed.** No row sends more than before, and `java install` sends 1.4% less, for the jars.

| Median seconds, before and after | Save | Make and check | Send | Apply | Agent |
|---|--:|--:|--:|--:|--:|
| env install | 5.2, 4.9 | 3.4, 7.9 | 3.1, 0.0 | 5.3, 2.0 | 1.8, 1.7 |
| env upgrade | 4.9, 4.8 | 4.5, 4.1 | 0.6, 0.0 | 2.6, 2.1 | 1.8, 2.0 |
| java install | 1.6, 1.7 | 1.6, 5.9 | 4.6, 1.4 | 0.7, 0.5 | 0.7, 0.2 |
| go install | 1.1, 1.3 | 0.7, 1.2 | 2.4, 0.6 | 0.9, 0.3 | 0.5, 0.5 |
| weights install | 2.0, 2.1 | 1.9, 5.0 | 4.5, 1.4 | 0.4, 0.5 | 0.5, 0.5 |

Making now lasts longer, since sending and three controllers' applying run beside it on the same cores. A first try ran the four workloads at once, on eight cores each. The disk that they shared then set every time, and rows varied fourfold.

On scheduled links nothing changes: simulated `day-small` and `ack-loss` give the same figures with cutting turned off. `deep-ops` was not compared.

## What stands in the way

1. **The fleet's eight cores.** The table's last column is the work of the client and all eight nodes, spread evenly. It is 58 to 80% of the time of each install and upgrade, so no further overlap can halve them. An install of `env` at 0.35 would allow 51 core-seconds, and takes about 100. Its profile has no one cause. Over the three deliveries, the ground spent 15 s in zstd, 13 in SHA-256 (before the quick sum), 9 in matching and 7 in TLS. Overlap should gain more where each node has a computer. **That was not measured:** `test/timeline/run` was not run again.
2. **Saving** is a sixth to two fifths of each of those rows, and overlaps nothing. A patch is ordered only for a saved intent, since its base, effort and key come from that.
3. **A machine still writes a whole tree for an edit,** unless it has a like spare. This is why `env edit` is slower than in 3.1, which [linked the files](bugs/releases-shared-inodes.md). With no shared inodes and no clones, two trees need two copies. Writing the next tree ahead, in idle time, would take that off the path but save no work. Files are also still laid out only once the release is whole.
4. **A follower that misses a piece** gets no repair, since only the leader answers the link. It waits 5 s, and then copies the release from the leader. That is probably why the controllers used 9 core-seconds during the slowest `env edit`, where they need half of one.
5. **One computer makes all of a patch's parts.** After a restart it makes them all again, but for the units that a slow effort has kept.

## Compressing once

Traefik's 265 MB, by `zstd -b`, beside the 94.3 MB of its patch at `raw`:

| Frames | Level 1, which the client uses | Level 3 |
|---|--:|--:|
| One for each chunk, of 64 KiB | 100.6 MB | 98.8 MB |
| One for each request, of 768 KiB | 97.5 MB | 94.2 MB |

Only frames of one chunk could be stored and read by chunk, and at the client's level they pass the bound of 5% more bytes. On a fast line the client sends plain bytes anyway, since that is quicker. So the work would move from the ground to the client, and not go away.
