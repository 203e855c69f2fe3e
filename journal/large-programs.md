# One large program on every core

**The problem.** Traefik, one program of 265 MB, took 75 s to make and check on eight cores, of which fewer than two were busy. It is one unit of 740 MB, with its debugging sections inflated.

## Where the time went

Goroutines were sampled every 60 ms, and each slice of processor time was divided by those that could run, up to eight. The computer was busy, so compare the columns and not their seconds.

| Making | Before | After | What changed |
|---|--:|--:|---|
| Inflating and cutting | 5.3 | 4.9 | Nothing |
| Normalizing | 5.3 | 2.5 | The target is normalized once, beside the source |
| Finding addresses | 4.8 | 2.0 | The unit stays in memory |
| Choosing each window's blocks | 6.4 | 1.1 | Blocks are sampled side by side |
| Indexing 16 windows | 18.6 | 3.2 | A sort in two passes that fit the cache: 60 processor seconds became 25 |
| Parsing | 6.4 | 2.7 | Three windows at once |
| Learning how addresses moved | 3.2 | 0.7 | In stripes |
| Coding | 19.9 | 3.4 | Eight lanes, not one |
| Deriving Go's tables | 5.9 | 4.2 | Nothing but memory |
| All | 80 | 25 | |
| The check | 38 | 14 | The lanes, and memory |

On a quiet computer, in turn, `patch make` took 76.6, 74.7 and 65.5 s in release 3.1, and now 36.1, 27.5 and 28.4. Two cores apply it in 16 s, not 26. The patch grew from 308 to 316 kB, all for the lanes.

The least is 10 s: 80 processor seconds over eight cores. What stands in the way is about 20 s of stages that use one or two cores. The largest are inflating, normalizing and deriving, each done by the maker and again by the check. The format has one stream for all derived tables.

| Other upgrades, at the best effort | Bytes before | After | Making on eight cores, as above |
|---|--:|--:|--:|
| PyTorch's library, 350 MB | 8,952,809 | 9,281,151 | 222 s, then 138, of which 49 derive tables on one core |
| SciPy | 432,428 | 426,025 | 15.5, then 14.9 |
| pandas | 25,487 | The same | 5.2, then 4.6 |

## Lanes

The old rule counted literals, edits and segments of the first parse, in which addresses are blank. Most of a lane's time goes to the flags after each burst of edits, at about 15 literals a burst.

| Traefik | Bytes | Slowest lane |
|---|--:|--:|
| One lane | 307,792 | 15 s |
| Four, by the old count | 311,533 | 9.1 |
| Eight, by the old count | 313,892 | 4.4 |
| Eight, cut out of the final parse | Refused | Over 2.5% more to code, since what a lane copied from another became new bytes |
| Eight, by bursts once addresses are moved (chosen) | 316,019 | 3.4 |

Only a unit with 64 MB of targets is widened, so smaller patches keep their bytes.

## The rough effort

Past 512 MB of source and target it fell back on the slow coder. The decoder has that limit too, so raising it is format 4.

| Processor seconds to make and apply; MB | Slow coder | Swift coder |
|---|---|---|
| Traefik | 56, 17; 1.22 | 31, 12; 1.18 |
| PyTorch's library | 154, 29; 21.7 | 37, 7; 29.1 |

Past 1 GiB, and below level 4, the fallback remains, and no price knows it.

## Weights and installs

Three quarters of making a patch of weights went to finding out whether most of them were unchanged, with a search that did not thin out over new bytes. With one that does, 96 MB take 1.9 processor seconds and not 6.9, for the same bytes.

A raw install of PyTorch's library takes 4.6 processor seconds, of which zstd has 3.9. Its check already follows it unit by unit. What came after was on one core: the patch was read, hashed, encrypted, hashed and copied. That is now done in place on all cores. The client's compression is still not reused: its frames are of a faster level and a smaller window, and cut by upload.

In one run of a whole fleet on five busy cores, at 1 Gbit/s:

| Seconds | Save | Make and check | Send | Apply | The ground's processor seconds |
|---|--:|--:|--:|--:|--:|
| Spark installed, 449 MB | 3.2 | 3.1 | 9.3 | 2.5 | 27 |
| Traefik installed, 94 MB | 2.1 | 1.2 | 1.3 | 1.8 | 11 |
| Traefik upgraded, 60 MB | 2.3 | 2.7 | 3.6 | 0.5 | 18 |

Nothing is sent until the patch is whole, so making stays in the wait until patches travel in parts. Over both installs, receiving the upload took 7.4 processor seconds, zstd 6.3, and copying the patch to the other replicas 5.6, which runs beside the sending.
