# A coder for links that would otherwise idle

**Problem.** The cheapest effort that made a difference at all, Rough, took 30 processor seconds on Helm's upgrade and 10 to apply it. The one below, Raw,
took 1, but sent the changed chunks whole: 17 MB for Helm, and 3.5 MB for a TypeScript upgrade whose best patch is 0.1. On a link of 10 Mbit/s or more nothing
lay between a coder that was slower than the link and one that wasted it. Half of Rough's making was its search, and half of its applying the mixer.

**What it is.** Format 3 adds one kind of delta. It keeps the part that finds the bytes, the prediction of addresses, and drops the two that take the time.
The search follows one alignment at a time and knows one place for each key. Seven streams go through zstd, in blocks of 8 MB that cores share.

Bytes, and processor seconds to make and to apply, on a busy machine (`patchbench -efforts`):

| Upgrade | Best | Rough, format 2 | Rough, swift | Raw, format 2 | Raw, swift |
|---|---|---|---|---|---|
| Helm | 2,735,358 in 115, 58 | 5,941,698 in 30, 9.9 | 6,726,510 in 7.4, 2.2 | 17,260,292 in 0.9, 0.25 | 12,616,448 in 2.5, 0.28 |
| Python, NumPy, pandas, SciPy | 536,673 in 62, 22 | 1,065,851 in 11, 5.0 | 1,273,739 in 3.9, 1.6 | 24,590,003 in 1.7, 0.42 | 2,136,822 in 1.2, 0.31 |
| uv | 776,778 in 43, 18 | 1,761,986 in 14, 4.9 | 2,028,333 in 5.4, 2.2 | 21,778,003 in 1.1, 0.28 | 6,421,835 in 1.6, 0.23 |
| etcd | 70,376 in 37, 9.8 | 195,860 in 8.9, 4.3 | 219,821 in 5.4, 2.1 | 24,279,276 in 0.8, 0.27 | 10,684,774 in 1.0, 0.19 |
| PostgreSQL | 34,567 in 7.8, 2.8 | 52,739 in 1.8, 0.9 | 85,013 in 1.2, 0.44 | 6,674,224 in 0.25, 0.08 | 856,377 in 0.33, 0.07 |
| TypeScript | 99,591 in 20, 7.4 | 194,242 in 2.0, 1.2 | 287,902 in 0.31, 0.07 | 3,455,900 in 0.33, 0.09 | 306,282 in 0.25, 0.08 |
| Next.js | 20,218 in 9.1, 3.9 | 111,313 in 1.3, 0.57 | 114,243 in 0.28, 0.09 | 1,838,976 in 0.18, 0.07 | 116,293 in 0.23, 0.09 |

**The surprise was Raw.** The plan was a replacement for Rough. But the greedy search costs about what it saves zstd, so Raw now searches too, with no prediction
and no container opened. For the same time it is 1.4 to 70 times smaller than before.

**What is left.** Of Helm's 7.4 s, a third is the search (twice, as addresses need), a fifth decoding x86, and the rest is spread thin. On programs the
prediction is the floor: it runs on the source at both ends. Two things found on the way help every effort and change no byte of a decoder's:
sorting segments as plain numbers, and a sweep of the learner's states that was quadratic where few could be dropped.

**A small patch paid for its frames.** Each stream's zstd frame added some ten bytes, which took a test's patch past its limit. A block that does not shrink is now stored.

**Choices.** Blocks of the *streams*, not of the target, so that literals keep an 8 MB history. The delta's first byte declares the streams' memory, since
the budget is taken before the delta is read; a decoder refuses more. Units over 512 MB keep the old coder, whose windows suit a disk.
A site is sent format 3 only once it is at level 3, and never for an upgrade of Lodestar. A patch already made in format 2 answers an order for 3.
