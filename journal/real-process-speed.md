# Why real processes did not follow the simulator, and patching under load

## The problem
Three draws of `day-small` at `--speed 400` gave mean lateness of 29.3, 14.1 and 29.5 minutes, against 23.8, 14.2 and 29.8 for 7496711, though the simulator favoured
the new code. At that speed 150 ms of wall time is a minute. And the ground's throughput on real programs had been computed, never measured.

## Wrong guesses
- **The match search.** [An earlier profile](sparse-search.md) had it at four times 7496711's. Whole runs of one draw, profiled in turn, gave 5 s of processor against 41 s, and 76 s against 99 for the leader. We could not reproduce the first finding. The run used 15% of its 8 cores.
- **Extra builds.** The ground now logs each one: 330 for 202 saves, of which 10 repeated a hurried patch. Those were of random bytes, which no effort shrinks, and are no longer made again.
- **That one run says much.** In the simulator alone, the first draw gives 13.4, 14.0 or 21.6, by the seed of its random choices: 23 generations make one window or miss it by 3 MB. 7496711 gave 14.2 on the second draw once, and 7.9 later.

## What the time went on
One deploy of 10 MB on an open link, traced in both versions, took 492 ms against 276 on a busy machine.

| Cause | Cost | Change |
|---|---|---|
| An instance's shim read all of `/proc` before and after each stop | 58 ms a replica | It signals its main process first, and looks further only if something is left |
| The size was guessed after the second replica had its copy, on one core | 21 ms; up to 2 s on real programs | Both at once, on four cores: Vault takes 0.4 s |
| The shim is one more Go process to start | 15 ms a start | None. Starting it ahead of time was not tried |
| For its first ten minutes the ground swept its store after every `Retain` | 9 s of processor a replica | A timer repeats an incomplete sweep |
| Whole chunks were compressed for each patch, in case they won | 3 s | Only if at most 256 KiB changed |
| The search and the repeat finders waited for memory | A fifth of uv's patch, at both ends | Tags in the index, and prefetches. No patch of the corpus changed by a byte |

The scrub (2% at this speed) is not on any deploy's path, and was left.

## Three versions
Fresh draws, at `--speed 400`, side by side on 8 cores each of a quiet machine, with the cores rotated. Each cell is the mean, the median and the urgent mean.

| Draw | Now | 7496711 | 9098c70 | Simulated means: now, 7496711 |
|---|---|---|---|---|
| 9201 | 14.8, 5.8, 7.1 | 22.6, 4.5, 6.9 | mean 196 | 10.6, 17.9 |
| 9202 | 28.9, 12.7, 8.5 | 26.7, 9.2, 6.5 | | 10.3, 11.3 |
| 9203 | 37.5, 7.2, 5.1 | 42.7, 5.9, 4.3 | | 24.1, 34.7 |

9098c70 had not settled any draw when it was stopped after 420 s. The first three draws now gave 10.3, 8.7 and 29.2, one run each.
**Fewer windows are missed, but the median is worse in every draw.** The shim's starts explain about a third of a minute; the rest lies before the hook, and was not traced.
Draw 9202 is far above its simulation in both versions, and we did not find out why.

Fresh pairs, on 8 cores, three times in turn. Each cell is kB, then the median processor seconds to make and to apply.

| Pair | Now | Now, fast | 7496711 | 9098c70 (whole chunks) |
|---|---|---|---|---|
| CMake 4.4.3 → 4.4.4 | 14.7; 27; 6 | 20.6; 9; 3 | 21.2; 16; 4 | 25,630; 3; 0.3 |
| gh 2.101 → 2.102 | 129; 24; 13 | 259; 14; 8 | 137; 17; 7 | 13,135; 1; 0.1 |
| Ruff 0.15.7 → 0.15.9 | 575; 31; 14 | 668; 18; 11 | 655; 21; 8 | 9,395; 1; 0.1 |
| git 2.55 → 2.56 | **756**; 42; 21 | 1,226; 19; 10 | 662; 27; 10 | 7,153; 1; 0.1 |

git was larger than in 7496711. Its programs repeat each other's changes, and each lane paid for them again. The rule that keeps one lane now covers executables, which gives 542; 52; 18, on one core.
So the best effort takes 1.4 to 2 times the processor time of 7496711, for 6% to 30% fewer bytes.

## Throughput
`RealReleases` deploys each of 30 real pairs three times, all at once, and waits for the last patch. 20,000 a day allows 35 s of processor for each.

| Effort | Mean seconds to make and check | Bytes, against best |
|---|--:|---|
| Best | about 80 | 1 |
| Fast | about 48 | 1 to 5 |
| Rough: a sparse search, with edits through zstd | about 21 | 1.1 to 6 |
| A rough search that opens nothing | 5 to 12 on programs | 5 to 650. Dropped: hardly quicker than rough |
| Raw: the changed chunks through zstd | about 1 | 4 to 5,500 |

Those are from a busy machine, and not all on the same pairs. The prices of the rough search made little difference, and dropping its second pass cost etcd 60% more bytes for no time.

- **Memory was the first limit.** A large program asked for the whole budget, and so did its check from a smaller one, so they ran one at a time. Both now share 1 GiB, by an estimate of what is really live at once.
- **A build pays for those that it delays.** The planner adds its time, once for each build of the backlog, to its cost on the link. Without a backlog nothing changes.
- With rough as the last effort (8930394), 81 of 90 patches took 400 s, and the run was stopped: under 18,000 a day. A draining queue would also give the largest builds, which go last, the best effort. So a backlog is remembered until the ground is idle.
- With raw (14db25f): **22,572 a day**, with 65 rough and 16 raw patches of 90, 1.08 GB in all where the best would take 0.47, and 1,024 MB resident.
  With twice the builders, on the 25 pairs that could be fetched that time: 22,617, and 1,518 MB.
- 100,000 a day would need raw for nearly all. At the rates of `deep-ops` the link would lose about ten seconds for each that the processor saved, so the planner does not choose it.

## Resident memory
Scratch pages were unmapped every 150 ms, whatever had been touched meanwhile. They now also go as soon as 256 MiB are mapped. Vault's patch fell from 755 MB resident to 508.
An image of 4.7 GB, with six changed packages, took 1,091 MB on the leader, at the fast effort that the planner chose. The earlier image, which reached 2.6 GB, was not rebuilt.

## One suite for both depots
Its first run found that a base which already had the release, as after a canary, made the guesses for all other bases a hundred times their changed chunks.
