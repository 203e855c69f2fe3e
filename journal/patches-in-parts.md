# Sending a patch in parts

**The problem.** A patch's id and key covered all its bytes, so nothing left until all was made, checked and stored. [That was a fifth to a third](real-sizes-timed.md) of a delivery on one computer, and [all of twice the limit](where-the-time-goes.md) for an upgrade on many.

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

RESULTS

## Compressing once

Traefik's 265 MB, by `zstd -b`, beside the 94.3 MB of its patch at `raw`:

| Frames | Level 1, which the client uses | Level 3 |
|---|--:|--:|
| One for each chunk, of 64 KiB | 100.6 MB | 98.8 MB |
| One for each request, of 768 KiB | 97.5 MB | 94.2 MB |

Only frames of one chunk could be stored and read by chunk, and at the client's level they pass the bound of 5% more bytes. On a fast line the client sends plain bytes anyway, since that is quicker. So the work would move from the ground to the client, and not go away.
