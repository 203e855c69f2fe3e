# Less work at real sizes

**The problem.** [Installs took 0.42 of 3.1's time and upgrades 0.64](real-sizes-timed.md), against aims of 0.35 and 0.45. An edit of three files took longer than in 3.1.

## Where the work was

The whole fleet of `fullsize` was sampled with `perf record -g` on six busy cores of a Xeon. These are core-seconds at 04c390cd, in single runs.

| | env install | env upgrade | weights install |
|---|--:|--:|--:|
| Client: compressing the upload | 8.1 | 3.9 | 0.4 |
| Ground: zstd, or the coder of floats | 12.0 | 1.7 | 5.5 |
| Ground: searching | 0 | 9.8 | 2.5 |
| Ground: the guess, which the save waits for | 0.2 | 2.2 | 0.4 |
| Ground: hashing pieces as they are read | 1.0 | 0.2 | 1.1 |
| S2 between a controller and a machine, on loopback | 4.5 | 1.9 | Not counted |
| All, with the client | 89 | 67 | 57 |

No item was a sixth of its row. The cores were idle only at the start, around the end of the save, and at the machine.

## What each change gains

Unless it says otherwise, a figure is of that stage alone, in one process on those cores, in single runs.

| Change | Before | After |
|---|--:|--:|
| Floats are decoded a group at a time. Core-seconds to apply an install; an upgrade | 4.0; 5.5 | 2.5; 3.3 |
| Whether weights have changed is asked of 64 samples, not of a search, and a division has left a loop. Core-seconds to make | 7.6; 10.8 | 3.8; 5.1 |
| The greedy search prefetches its table's entries, and grows hasty in a slice that has changed much. Sketches skip repeats. Core-seconds to make `env upgrade`; `go upgrade` | 15.3 to 17.4; 5.5 | 12.5; 4.1 |
| Eight goroutines take the guess's chunks in turn, where four had a stripe each. Seconds for `env upgrade` | 1.1 | 0.4 |
| Large files are cut while the directory is still being listed, and all are looked at again in parallel. Seconds to read `env` | 1.07 | 0.79 |
| One file is cut from several places. Seconds to read `env`; `go`; `weights` | 0.79; 0.25; 0.46 | 0.68; 0.12; 0.22 |
| Plain bytes are tried once any batch has waited for its compressor. The client's core-seconds for `env install`, in the fleet | 11.2 | 6.2 |
| A follower that has missed a piece copies the rest at once, and not after 5 s. Controllers' core-seconds during the next step, `env edit`, in the fleet | 5.9 to 10.7 | 0.3 to 0.4 |

These were not timed apart:

- A stored piece is hashed once, and then checked by the keyed quick sum. A controller reads an arriving piece once, not twice.
- A machine that keeps up with a draft asks for no S2. It had taken a busy controller for a slow network, and so made it busier.
- A tree is written in calls of 512 KiB, and its directories by one call each. That was within the noise.
- **An agent may use three quarters of its machine's cores, up to eight, where it had four at most.** That is more cores and no less work. It is probably most of the machine's gain in `env edit`, and gives nothing on a machine of five cores or fewer.

## Together

`fullsize go java weights env` on eight cores of a quiet EPYC, with `BENCH_PEERS=none`. 04c390cd and 1ad1b5e6 ran alternately, three times each. `image` and 3.1 were not run.

| Seconds | Before | After | Ratio of medians | The link alone | Core-seconds after, over 8 |
|---|--:|--:|--:|--:|--:|
| go install | 4.9, 3.0, 3.8 | 2.8, 3.1, 2.9 | 0.76 | 0.8 | 2.2 |
| go upgrade | 5.2, 4.8, 3.9 | 3.3, 3.5, 3.2 | 0.69 | 0.5 | 2.5 |
| java install | 9.3, 10.1, 9.0 | 7.4, 11.8, 7.5 | 0.81 | 3.5 | 6.4 |
| java upgrade | 1.5, 1.5, 1.4 | 1.2, 1.2, 1.2 | 0.80 | 0.04 | 0.6 |
| weights install | 8.7, 10.0, 8.5 | 7.4, 7.6, 7.0 | 0.85 | 3.3 | 6.1 |
| weights upgrade | 11.7, 11.2, 11.9 | 6.1, 7.1, 14.8 | 0.61 | 2.1 | 5.7 |
| env install | 13.8, 17.2, 15.7 | 16.0, 13.6, 14.0 | 0.89 | 2.4 | 10.1 |
| env edit | 5.8, 3.5, 3.2 | 2.2, 2.1, 2.5 | 0.63 | 0 | 1.1 |
| env upgrade | 14.4, 13.3, 14.3 | 9.1, 9.1, 11.9 | 0.64 | 0.5 | 6.6 |

In the geometric mean, these installs take 0.83 of the time and the upgrades 0.68. The ranges of all but one of the installs overlap. The old commit was slower here than when it was timed against 3.1, so the ratios cannot be multiplied with those.
The `weights upgrade` of 14.8 s used no more processor than the others. It waited for 7 s while it was made, probably for the disk, and we did not find out.

The search was hastier in these runs than it is now: see below. That was worth about half a core-second in `go upgrade`.

## What failed

| Try | Result |
|---|---|
| A hasty search of every slice at `raw` | 3.3% more bytes for `env`, but 7% for SciPy and 8% for Transformers, which it was not tuned on. It now begins after 65,536 looks in a slice. Of eight upgrades the worst then grew by 4.1%, `env` by 1.4% and `go` by 0.8% |
| Half as many keys in the search's table | 1% more bytes, for a tenth less time |
| A smaller window for zstd | No quicker |
| zstd's fastest level | 8.6% more bytes for `env`, for a quarter less time |
| A better level in place of opening jars | 5.7% over 3.1's bytes, which is past the limit |
| Opening the jars with the smallest members first | The same bytes for the same work as the largest first |
| Four times the garbage | Perhaps a tenth of the controllers' work, for twice their memory. Not kept |
| Plain uploads of a file that is nearly all zeros | The same time, for a fifth more work. The rule looks only at the rate |

## Memory

One file of distinct chunks, each nearly all zeros, went through that fleet. Cells are the peak MB of the largest node of a role. At 8 GB, three of the six runs met their limit of 100 s, since the fleet writes 57 GB to one disk.

| 1 GB; 8 GB | Client | Replica | Controller | Agent |
|---|---|---|---|---|
| 04c390cd | 83 to 90; 143 | 611 to 697; 874 | 160 to 169; 188 | 21; 33 |
| 1ad1b5e6 | 93 to 107; 150 to 153 | 437 to 573; 745 to 762 | 162 to 170; 188 to 190 | 24 to 26; 38 to 40 |

**The peaks are still not equal.** Heap profiles of 0.5 and 2.5 GB showed one thing that grew without need. A `sync.Pool` stranded zstd encoders of 16 MB on idle threads, and made others: 97 MB were live, and then 161, of 1.2 GB that were made. There is now one of 8 MB for each core.
What truly follows the size is the store's index, at 1 MB for each GB, the manifest, and the client's table of places. The rest of the gap is probably buffers and the collector's allowance, [as before](very-large-releases.md#memory).

## Machines that waited for one further behind

On a site of 200 real computers, 59 machines received nothing for 28 s of an install, and the logs show elders passed over after exactly 30 s. Machines follow a draft in one chain, and those at its end fall far behind. For the fetch they then lined up afresh, in the order of asking. So one that lacked little could wait, with all behind it, for one that lacked most.
That is our reading of the logs. Followers now keep their order, and join the other line only if nobody ahead can help. **It was not run on many machines again.** It should help the middle machine, and not the last.

## What stands in the way

1. **Processor work is still 72 to 85% of each large row.** Each of eight nodes hashes and stores what it gets. Overlapping the save with the making would gain little on shared cores, and was not built.
2. **The disk.** An install of `env` writes 12 GB, which is 5 to 8 s of this one. Only a store of compressed chunks would cut that, and it is a new format.
3. **Opening jars** takes about 16 of the 51 core-seconds of `java install`, going by the coder alone, to stay within 5% of 3.1's bytes.
4. **A machine's work does not follow an edit.** An app's first upgrade writes the whole tree, and later ones all that differs from two releases back. Each is then read twice. That is 4.5 core-seconds here. A third tree, kept like the running one in idle time, would save the writing, for half as much room again. It was not built, and nor was laying files out as they arrive.
5. **The client hashes every file,** which is 2.8 core-seconds of an edit. Trusting ctimes would not help a fresh checkout, and could deploy old bytes.
6. **`go best` and `burst`** were not changed. They were last timed at [0.38 of 3.1's seconds](large-programs.md) and [2.8 times its releases](builders-add-up.md). Of 41 s for `go best` on six busy cores, 21 used under two cores. Deriving Go's tables takes 7 of those, on one core in the maker and again in the check, since the format has one stream for them.
