# Fewer bytes in first installs

**The problem.** At the quick effort a Python environment of 1.2 GB took 258 MB, more than the rough effort's 246, since both went through zstd.
The strong coder would need over an hour of processor time. Spark's 497 MB of jars took 422 MB: their 182,582 members need three nodes each, and a survey stops at 200,000.

All times are processor seconds on four cores of a computer with a load of 15 to 45, in single runs.

## A coder between the two

Seven stretches of 16 MB from that environment's units, with their addresses already normalized, which stands in for xz's filter:

| Coder | Bytes, over zstd's `better` | Seconds a MB, to pack |
|---|--:|--:|
| klauspost's zstd, `better`, which the rough effort uses | 1 | 0.015 |
| The same, `best` | 0.91 | 0.055 |
| andybalholm's Brotli, quality 6 and 9 | 0.89, 0.86 | 0.09, 0.32 |
| The same, quality 10 | Stopped after 75 s on three cores | Over 1 |
| `xz -6`, which is not Go | 0.73 | 0.52 |

The aim needed 0.84. No Go library reaches that in under a second a MB. ulikunitz's LZMA was not timed, since it has no parser that weighs prices.

**Chosen: LZMA, with our own parser.** Package `lzma` already had the range coder and the model, to rebuild xz files. It gained a shortest-path parser and a finder of three
hashed rows, which can be fetched ahead where xz's tree waits for memory at each step. On the first 8 MB of those stretches it takes 11,378,932 bytes in 19.5 s, and `xz -6` 11,264,848 in 27.2 s.
It unpacks 45 MB/s on a core. A block is a standard stream, which a test reads with another library.

It is one more kind of frame in the swift coder's streams, so blocks of 8 MB share out over the cores at both ends, in 25 MB each. A block that looks random throughout stays with zstd.
No effort was added: `quick` takes it for units with no source, once the strong coder could have under two thirds of them.

## A jar as one stream

A first install has nothing to compare a member with, so it needs no node for one. Members of under 128 KB become one text and one recipe. Larger ones, and inner archives,
keep their own parts, so that native libraries are still normalized. An upgrade opens jars as before.

A node for each member also sent equal members once, as in jars that bundle the same library. So a joined text may copy chunks from an earlier one.

Under the strong coder, joining loses: 2.4 MB of Maven's jars took 896,332 bytes for 872,750, and all its 11 MB 3,475,222 for 3,445,612. So `quick` joins from 16 MiB on, and `best` from 128 MiB, where the nodes may run out.

## Results

By `patch make`, whose time includes the check, and for `raw` by `patchbench -install -efforts`:

| Release | Effort | 3.1, or format 3 | Format 4 | Ratio | Seconds |
|---|---|--:|--:|--:|--:|
| Environment | `quick` | 258,435,346 | 186,392,956 | 0.72 | 419 |
| Spark | `quick` | 421,865,434 | 223,070,186 | 0.53 | 584 |
| Spark | `rough` | 446 MB | 293,414,208 | 0.66 | 198, from 14 |
| Spark | `raw` | 448.7 MB | 442,318,321 | 0.99 | 11.1, from 5.8 |

Software that nothing was tuned to, in MB and seconds to make and to apply:

| Release | 3.1's `rough` | `raw` | `rough` | `quick` |
|---|--:|---|---|---|
| Node.js 26, 85 MB | 19.9 | 24.3 in 1.2, 0.3 | 19.9 in 2.1, 0.5 | 15.8 in 39, 2.7 |
| Groovy 5, 33 MB of distinct chunks | 28.9 | 28.5 in 0.6, 0.3 | 18.1 in 7.2, 5.3 | 13.7 in 39, 7.5 |

The prices in `depot/cost` follow these, and the simulator charges the same. They cannot tell a jar from a gzip file, which `rough` leaves closed, so they promise too much for the latter.

## The install at 1 Gbit/s

It goes at `raw`, and sent 6.4% more than 3.1, which took 50 s over `quick`. The limit is 5%, or 443.0 MB.

| Tried | MB |
|---|--:|
| zstd's `better` level | 446 |
| `zstd -3 --long=27` on the jars as they are | 446.7 |
| Members' headers apart from their data, with nothing inflated | 444.0, or 442.7 with `--long=23` |
| Opening 1/32 of the jars' bytes: the smallest jars | 444.4 |
| The same: those with the smallest members | 444.0 |
| **Opening 1/25: the largest that fit** | **442.3** |

**This buys bytes with time.** It saves 0.05 s of that link, and costs 3.5 processor seconds to make and 1.7 at each computer that applies it. It breaks even near 50 Mbit/s.
By `fullsize java`, with the whole fleet on four busy cores and run alternately, the install sent 442,318,334 bytes in 13.5, 14.0 and 17.9 s. With no jar opened it sent 448,707,001 in 11.1, 12.9 and 13.4 s.
Opened jars are put together only after the last unit, where nothing hides that.
`rawShare` in `patch/survey.go` is the one number to change.

## Profiles after that

| Where | Found | Done | Gain |
|---|---|---|---|
| Jars at `rough` | Imitating zlib was two thirds of making and applying together. A member was parsed twice, and a table of 128 KB cleared for each | One parse, no clearing, and a heap with no branch. The bytes are the same | Not timed apart from a change of load |
| Upgrades at `raw` | Over half of making is the greedy search, which waits for its table | No lookup where the open alignment cannot be beaten, and a prefetch that follows the step. The bytes are the same | Traefik: 4.4, 4.1, 4.1 s became 3.7, 4.0, 3.7. The environment: none that shows, at 11.1 to 12.7 s |
| Installs at `raw` | zstd is three quarters of making | Nothing | |
| Traefik's upgrade at `rough` | No function of ours has over 6%, but applying takes 8 s for 10 processor seconds on four cores, since a program's stages go in turn | Nothing. This is the next to take | |

## Fuzzing

Nothing was found. `gunzip` had ten minutes and 215,868 inputs against `compress/gzip`, but those were too short to reach its second piece, where it guesses.
So it gained two targets, which also demand the same refusals: one puts a piece's edge in the input (42,880 runs), and one draws streams of several pieces (752).
LZMA blocks had 26,010 runs, the closing of solid zips 113,959, and whole patches 7,237.
