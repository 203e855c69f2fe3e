# Real sizes, timed against release 3.1

**The question.** How much sooner does a5c7d6fe deliver real software than 2b1b8942, release 3.1?

**The answer.** Installs take 0.38 of the time and upgrades 0.50, where the targets were 0.35 and 0.45. Both are missed. Every row's median is below 3.1's, and no row sends over 5% more bytes.

## The run at a5c7d6fe

This followed [the method below](#method), on another such machine. The commits ran alternately, three times each, and no deploy failed. SHA-256 ran at 1.5 to 1.6 GB/s, and synced writes at 1.8 to 2.6 GB/s.

- **The host withheld processors for 275 s in the old commit's first run,** and for at most 2.1 s in any other. That run sets no row's median but `env edit`'s.
- **The peers took 1.0 to 3.1 times as long as in the earlier run.** They ran once, just before that disturbed run, and what the host withheld from them was not recorded. So the last column uses their earlier times, from another machine, and the targets are judged by it.

Times are seconds, in the order of the runs, and ratios are of medians. Each commit sent the same bytes in all its runs.

| Step | Old | New | New over old | Bytes | Quickest peer | New over peer | Over the earlier peer |
|---|--:|--:|--:|--:|--:|--:|--:|
| env install | 27.7, 15.6, 18.2 | 14.0, 12.7, 10.0 | 0.70 | 302,782,862 | 6.65, zstd | 1.91 | 2.62 |
| env edit | 3.3, 3.5, 2.2 | 2.3, 2.4, 2.0 | 0.70 | 114 | 4.25, rsync | 0.54 | 0.71 |
| env upgrade | 24.8, 13.4, 13.6 | 11.4, 9.4, 8.4 | 0.69 | 65,070,957 (was 64,183,586) | 15.51, zstd | 0.61 | 0.84 |
| image install | 37.7, 27.3, 26.8 | 15.3, 15.2, 16.0 | 0.56 | 305,348,926 | 11.69, registry | 1.31 | 1.53 |
| image top | 14.8, 11.6, 11.4 | 0.8, 0.7, 0.8 | 0.07 | 625 | 0.43, registry | 1.86 | 5.71 |
| image edit | 17.1, 15.8, 15.9 | 5.1, 5.0, 5.6 | 0.32 | 616 | 19.76, registry | 0.26 | 0.48 |
| java install | 94.8, 54.1, 48.7 | 6.9, 7.4, 8.1 | 0.14 | 442,318,334 (was 421,876,278) | 5.10, zstd | 1.45 | 2.07 |
| java upgrade | 1.8, 1.6, 1.6 | 1.1, 1.1, 1.2 | 0.69 | 4,697,907 (was 4,693,030) | 1.60, rsync | 0.69 | 0.93 |
| go install | 5.7, 5.5, 5.6 | 2.6, 2.5, 2.8 | 0.46 | 94,347,641 | 2.28, zstd | 1.14 | 3.02 |
| go upgrade | 5.5, 4.6, 4.5 | 2.7, 2.9, 3.0 | 0.63 | 60,168,163 (was 59,676,997) | 4.86, zstd | 0.60 | 0.96 |
| weights install | 35.2, 22.8, 22.2 | 6.7, 7.9, 7.1 | 0.31 | 414,949,965 (was 414,126,576) | 3.69, rsync and zstd | 1.92 | 1.92 |
| weights upgrade | 33.7, 30.8, 25.1 | 6.4, 7.5, 6.2 | 0.21 | 263,810,231 (was 273,360,745) | 9.43, zstd | 0.68 | 0.74 |

| Aim | Target | Measured | |
|---|--:|--:|---|
| Five installs over 3.1, geometric mean | 0.35 | 0.38 | Missed |
| Four upgrades over 3.1 | 0.45 | 0.50 | Missed |
| Installs over the quickest peer | 2 | 1.51; 2.17 by the earlier peers | Not shown: met only by the slow peers |
| Upgrades over the quickest peer | 0.8 | 0.64; 0.86 by the earlier peers | The same |
| An image's top layer | 0.12 | 0.07 | Met |
| Three files of its large layer | 0.4 | 0.32 | Met |
| Bytes of `env quick`: 186,450,912 for 258,435,346 | 0.8 | 0.72 | Met |
| Bytes of `java quick`: 223,166,930 for 421,865,434 | 0.7 | 0.53 | Met |
| The largest rise in bytes, `java install` | 5% | 4.8% | Met |
| Installs at 100 Mbit/s, `burst` and `go best` | | | Not measured |

With each row's worst new run in place of its median, installs take 0.41 of the old time, and upgrades 0.56. Against each row's best old run, the medians take 0.40 and 0.53.

- **`env edit` is not clearly quicker:** the old commit's best run, 2.2 s, lies within the new range.
- **Three upgrades send more than 3.1:** `env` 1.4%, `go` 0.8% and `java` 0.1%.
- **The fewer bytes at `quick` cost processor time.** `env` took 366 to 444 core-seconds against 48 to 70, and `java` 472 to 536 against 199 to 295.

## The earlier run, at 12087145

The sections from here to [the run before patches went in parts](#the-run-before-patches-went-in-parts) are of that commit. Its installs take 0.42 of the time and upgrades 0.64, where the targets were 0.35 and 0.45. Both are missed. The two targets for changes to an image are met, and no row sends over 5% more bytes. One row, the edit of three files, is slower than in 3.1.

## Method

`fullsize env java go weights image` gives each workload a fresh fleet of real processes: three ground replicas, a relay, three controllers and one machine, on links that are always open at 1 Gbit/s. A time runs from `deploy` until the release is shown running with the right hash of a changed file, less the second of `minHealthy`. The workloads ran one at a time, since all nodes share a disk.

- **The machine** ran nothing else. Everything was held to eight cores of an AMD EPYC (`taskset -c 0-7`). SHA-256 ran at 1.5 to 1.6 GB/s on one core, and synced writes at 1.9 to 2.6 GB/s.
- **The commits** were built with `CGO_ENABLED=0` and ran alternately, the old one first, three times each, with `BENCH_PEERS=none` and no warm-up. No deploy failed.
- **The host withheld processors** for 27 to 35 s in the old commit's second and third runs, and for 28 s in the new one's third. In the other three it withheld under half a second.
- **The peers** (rsync, zstd and a registry) ran once, on the same cores, before the timed runs. They sync nothing, keep one copy, and have their link's time computed.
- **Not measured here:** `best`, `burst`, the bytes at `quick`, and installs at 100 Mbit/s.

| Workload | Size | What changes |
|---|--:|---|
| `env` | 1,200 MB | Python with PyTorch. Three files are edited, then six packages are upgraded |
| `image` | 378 MB, gzipped | The same files as a layer. A small top layer changes, then three files of the large one |
| `java` | 497 MB | Spark, 4.1.1 to 4.1.2 |
| `go` | 265 MB | Traefik, 3.6.9 to 3.6.12 |
| `weights` | 501 MB | A float32 RoBERTa. Its fine-tune is synthetic: the low 16 bits of each number are drawn anew |

## Results

Times are seconds, in the order of the runs, and ratios are of medians. Each commit sent the same bytes in all its runs.

| Step | Old | New | New over old | Bytes | Quickest peer | New over peer |
|---|--:|--:|--:|--:|--:|--:|
| env install | 22.9, 17.7, 19.2 | 16.0, 12.8, 17.1 | 0.83 | 302,782,862 | 4.84, zstd | 3.31 |
| env edit | 2.9, 2.3, 2.3 | 2.5, 3.6, 2.7 | 1.17 | 114 | 3.22, rsync | 0.84 |
| env upgrade | 18.6, 13.4, 13.7 | 12.0, 11.2, 16.2 | 0.88 | 64,183,586 | 11.14, rsync | 1.08 |
| image install | 29.0, 28.8, 29.1 | 17.0, 14.9, 16.8 | 0.58 | 304,701,802 | 10.00, registry | 1.68 |
| image top | 12.2, 12.9, 11.9 | 1.4, 1.4, 1.4 | 0.11 | 479 | 0.14, registry | 10.00 |
| image edit | 18.8, 18.7, 18.7 | 5.4, 6.0, 6.1 | 0.32 | 626 | 10.65, registry | 0.56 |
| java install | 52.2, 62.0, 70.5 | 8.5, 9.4, 8.8 | 0.14 | 442,318,334 (was 421,876,278) | 3.57, zstd | 2.46 |
| java upgrade | 1.6, 1.8, 1.6 | 1.1, 1.2, 1.3 | 0.75 | 4,693,030 | 1.18, rsync | 1.02 |
| go install | 5.6, 6.0, 6.0 | 3.0, 3.2, 3.1 | 0.52 | 94,347,641 | 0.86, zstd | 3.60 |
| go upgrade | 5.1, 6.4, 5.0 | 3.3, 3.5, 3.9 | 0.69 | 59,676,997 | 3.02, zstd | 1.16 |
| weights install | 22.3, 29.3, 22.3 | 7.6, 7.9, 8.6 | 0.35 | 414,949,965 (was 414,126,576) | 3.69, rsync and zstd | 2.14 |
| weights upgrade | 25.5, 31.5, 24.5 | 9.3, 9.4, 10.8 | 0.37 | 263,810,231 (was 273,360,745) | 8.66, zstd | 1.09 |

| | Over 2b1b8942 | Target | Over the quickest peer | Target |
|---|--:|--:|--:|--:|
| Five installs, geometric mean | 0.42 | 0.35, missed | 2.54 (2b1b8942: 6.10) | 2, missed |
| Four upgrades, geometric mean | 0.64 | 0.45, missed | 1.08 (2b1b8942: 1.70) | 0.8, missed |
| An image's top layer | 0.115 | 0.12, met within the rounding | | |
| Three files of its large layer | 0.32 | 0.4, met | | |

With each row's worst new run in place of its median, installs take 0.44 of the old time, and upgrades 0.75.

An attempt just before this one, on another such machine and with 6c00d72b, lacked `busybox` and so timed only `env`. Old against new, its installs took 30.9, 22.3, 21.0 against 15.9, 23.4, 14.1. Its edits took 2.5, 2.6, 2.5 against 4.0, 3.5, 2.9, and its upgrades 20.7, 15.6, 14.1 against 14.8, 15.1, 10.0.

## What got worse, or no better

- **`env edit` takes 1.17 times as long,** and took 1.4 times in that other attempt. The agent needs 1.2 to 1.6 s, against 0.9 to 1.1, since it [writes the whole tree](patches-in-parts.md#what-stands-in-the-way) where 3.1 linked it.
- **The worst `env upgrade`, 16.2 s, is slower than the old median.**
- **`java install` sends 4.8% more bytes,** at `raw` where 2b1b8942 chose `quick`.

### What opening a twenty-fifth of the jars costs
That keeps `java install` within 5% of the old bytes. After each new run, the same commit ran `java` once more with no jar opened at `raw`.

| | Bytes over 2b1b8942 | Seconds | Making and checking | The ground's core-seconds |
|---|--:|--:|--:|--:|
| As it is | 4.8% | 8.5, 9.4, 8.8 | 4.4, 5.2, 5.2 | 25.7, 30.1, 28.5 |
| No jar opened | 6.4% | 7.1, 6.9, 11.1 | 3.2, 2.8, 5.5 | 19.6, 18.8, 26.7 |

So it still costs time: 1.24 times in the median, though the ranges overlap. The 6.4 MB that it saves are 0.05 s of this link.

## Which stage sets each wait

Seconds in the new commit's runs, least to most, with the longest stage in bold. Each stage counts from the end of the one before. Since patches [go in parts](patches-in-parts.md), most sending and applying is hidden under making, and slows that on the shared cores. Reporting took 0.1 to 0.3 s.

| Step | Effort | Save | Make and check | Send | Apply | Agent |
|---|---|--:|--:|--:|--:|--:|
| env install | raw | 4.2-4.4 | **6.0-6.4** | 0.0-0.6 | 0.3-5.1 | 1.3-1.7 |
| env edit | raw | 1.1-1.4 | 0.1 | 0.0-0.1 | 0.0-0.3 | **1.2-1.6** |
| env upgrade | raw | **3.4-5.5** | **3.7-5.0** | 0.0 | 2.0-3.9 | 1.8-2.5 |
| image install | raw | **5.9-6.6** | 4.1-4.9 | 0.0 | 1.0-1.8 | 3.5-4.1 |
| image top | raw | 0.5 | 0.0 | 0.0 | 0.0 | **0.7** |
| image edit | raw | **3.1-3.4** | 0.0 | 0.0 | 0.0 | 2.1-2.5 |
| java install | raw | 1.5-1.8 | **4.4-5.2** | 1.4-1.6 | 0.4-0.7 | 0.2-0.3 |
| java upgrade | raw | **0.4-0.5** | 0.1-0.2 | 0.1 | 0.1 | 0.3-0.4 |
| go install | raw | **1.0-1.1** | 0.7-1.0 | 0.0-0.5 | 0.2-0.8 | 0.3-0.4 |
| go upgrade | raw | **1.0-1.2** | **1.0-1.2** | 0.0 | 0.8-1.1 | 0.3-0.4 |
| weights install | raw | 1.6-1.8 | **4.0-4.5** | 0.2-0.4 | 1.3-1.7 | 0.4-0.5 |
| weights upgrade | rough | 1.7-2.0 | **4.4-5.7** | 0.0-1.7 | 1.0-2.3 | 0.5-0.7 |

The link sets no row's wait. [The fleet's work on its eight cores](patches-in-parts.md#what-stands-in-the-way) does.

## The run before patches went in parts

This was 3d24bb76, by the same method, on another day. It had only two timed runs of `java`, `go` and `weights`, since the time for the measurement ran out. The last column is from the run in which the peers were timed.

### Its results

Times are seconds, in the order of the runs, and ratios are of medians. Each commit sent the same bytes in all its timed runs.

| Step | Old | New | New over old | Bytes | Quickest peer | New over peer | New, with the peers |
|---|--:|--:|--:|--:|--:|--:|--:|
| env install | 16.6, 18.2, 19.7 | 18.4, 14.5, 14.6 | 0.80 | 302,782,862 | 4.8, zstd | 3.04 | 17.1 |
| env edit | 3.2, 2.2, 2.4 | 2.9, 2.7, 3.1 | 1.21 | 114 | 3.3, rsync | 0.88 | 4.8 |
| env upgrade | 16.4, 13.0, 18.5 | 15.4, 17.5, 15.7 | 0.96 | 64,183,586 | 12.9, zstd | 1.22 | 17.4 |
| image install | 29.7, 26.7, 26.9 | 18.6, 16.3, 17.3 | 0.64 | 304,701,802 | 9.5, registry | 1.82 | 16.8 |
| image top | 11.3, 11.1, 11.7 | 1.8, 1.9, 2.8 | 0.17 | 479 | 0.1, registry | 19 | 1.8 |
| image edit | 15.6, 15.1, 15.0 | 7.5, 5.9, 6.0 | 0.40 | 626 | 9.4, registry | 0.64 | 7.7 |
| java install | 56.5, 46.9, 59.9 | 9.4, 8.3, - | 0.16 | 448,707,001 (was 421,876,278) | 3.6, rsync and zstd | 2.46 | 8.2 |
| java upgrade | 1.8, 1.5, 1.7 | 4.0, 2.9, - | 2.03 | 4,693,030 | 1.3, rsync | 2.65 | 2.8 |
| go install | 5.8, 5.9, 5.6 | 5.5, 5.9, - | 0.98 | 94,347,641 | 1.0, zstd | 5.70 | 5.6 |
| go upgrade | 6.2, 4.7, 4.6 | 4.4, 4.4, - | 0.94 | 59,676,997 | 3.2, zstd | 1.38 | 4.3 |
| weights install | 27.7, 21.0, 21.7 | 10.0, 9.7, - | 0.45 | 414,949,965 (was 414,126,576) | 3.7, rsync and zstd | 2.66 | 9.1 |
| weights upgrade | 23.3, 24.0, 24.4 | 9.5, 9.4, - | 0.39 | 263,810,231 (was 273,360,745) | 8.2, zstd | 1.15 | 9.1 |

Times were printed to a tenth of a second, so the ratio of `image top` to the registry is only a rough one.

| | Over 2b1b8942 | Target | Over the quickest peer | Target |
|---|--:|--:|--:|--:|
| Five installs, geometric mean | 0.51 | 0.35, missed | 2.90 (2b1b8942: 5.64) | 2, missed |
| Four upgrades, geometric mean | 0.92 | 0.45, missed | 1.50 (2b1b8942: 1.64) | 0.8, missed |
| An image's top layer | 0.17 | 0.12, missed | | |
| Three files of its large layer | 0.397 | 0.4, met within the noise | | |
| Bytes of `env quick`: 258,435,346 | 1.00 | 0.8, missed | | |
| Bytes of `java quick`: 421,865,434 | 1.00 | 0.7, missed | | |

With each row's worst new run in place of its median, installs take 0.56 of the old time, and upgrades 0.98.

### What got worse, or no better

- **`java upgrade` takes twice as long,** 2.9 and 4.0 s against 1.5 to 1.8. Sending its 4.7 MB took 1.5 and 2.7 s, against 0.2 to 0.4. The link needs 0.04 s for them. These runs do not show the cause.
- **`env edit` takes 1.21 times as long,** though the ranges overlap. The agent took 1.3 to 1.5 s, against 0.9 to 1.0. The run with the peers took 4.8 s in all.
- **`java install` sends 6.4% more bytes,** past the limit of 5%. It goes at the effort `raw`, where 2b1b8942 chose `quick` and spent 31 to 40 s on making and checking it. No other row grew by over 0.2%.
- **`env upgrade` and `go install` lie within the old range,** and `go upgrade` is 0.2 s below it. The worst `env install`, 18.4 s, is slower than the old median.

### Which stage sets each wait

Seconds in the new commit's timed runs, least to most, with the longest stage in bold. Each stage counts from the end of the one before, so work that overlaps an earlier stage is hidden. `send` lasts from the checked patch until applying starts, with any waiting. Reporting took 0.1 s in every run.

| Step | Effort | Save | Make and check | Send | Apply | Agent |
|---|---|--:|--:|--:|--:|--:|
| env install | raw | **4.2-4.8** | 2.6-3.0 | 0.6-3.1 | **2.5-5.6** | 1.5-2.1 |
| env edit | raw | **1.2-1.4** | 0.1 | 0.0 | 0.0-0.1 | **1.3-1.5** |
| env upgrade | raw | **5.3-5.7** | 3.3-3.8 | 0.6-0.8 | 3.2-5.1 | 1.8-2.3 |
| image install | raw | **6.1-6.5** | 1.8-2.1 | 3.1 | 1.4-3.7 | 3.5-3.8 |
| image top | raw | 0.5-0.7 | 0.0-0.1 | 0.3-0.4 | 0.0-0.1 | **0.7-1.3** |
| image edit | raw | **3.4-3.5** | 0.0 | 0.0 | 0.0 | 2.3-3.9 |
| java install | raw | 1.6-1.7 | 1.3-1.5 | **3.8-5.0** | 0.0-1.8 | 0.3-0.6 |
| java upgrade | raw | 0.5 | 0.2 | **1.5-2.7** | 0.1 | 0.4 |
| go install | raw | 1.1 | 0.7-0.8 | **2.4-2.8** | 0.8 | 0.4-0.5 |
| go upgrade | raw | 1.1-1.2 | **1.3** | 0.5 | 1.0 | 0.3 |
| weights install | raw | 1.5-1.9 | 1.6-1.9 | **3.1-6.0** | 0.3-2.2 | 0.4-0.6 |
| weights upgrade | rough | 1.9-2.3 | 2.1-2.3 | **3.1-4.2** | 0.7-1.1 | 0.5-0.6 |

- **For `env` and `image`, saving is the longest stage or close to it,** though the images' gains came mostly from there: it took 10 to 14 s at 2b1b8942.
- **For `java`, `weights` and the install of `go`, sending is.** The link alone needs 3.6 s for the install of `java`, 3.3 s for that of `weights`, and 0.8 s for that of `go`.
- **The three large gains outside images came with a quicker effort.** 2b1b8942 chose `quick` for the installs of `java` and `weights`, and `best` for the upgrade of `weights`, which now also sends 3.5% fewer bytes.
- **Sending is not the whole gap.** In every install, saving and making together already take at least 0.8 of the quickest peer's whole delivery.
