# After a planned absence

**Problem.** On `eclipse`, release 2.0 was 1.7 times as late as 1.0. All figures are simulated minutes on seeds 1 to 24, with nominal costs. Each row adds to the one above, except the last two.

| | Urgent p99 | Urgent mean | Mean | GB |
|---|--:|--:|--:|--:|
| 2.0 | 546 | 51.5 | 180 | 9.4 |
| 16eeec2 | 546 | 49.4 | 193 | 9.3 |
| Unsent merged patches may be replaced, and a silent window is doubted | 181 | 6.2 | 89.6 | 7.7 |
| **No batch on the eve of a return, and a shared patch may go sooner** | **181** | **7.1** | **78.1** | **7.7** |
| The chosen row, with ageing capped at a day (not committed) | 181 | 7.1 | 62.8 | 7.6 |
| And an urgent job yields only if it is a quarter of a window (not committed) | 518 | 15.7 | 70.0 | 7.7 |

The changes within a row were not measured apart. An earlier prototype gave means of 136 and 114 for the first two alone.

## Merged patches
A silent cluster's leading merged patch was never replaced, for the sake of one that had followed the chain before a fold. The planner now notes when its path leaves out a release that the cluster may have reached, and freezes only then.

## Silent windows
The prototype dropped the flights of every silent window. That forgets that they may have arrived, and repeats them in each window for a relay that hears unheard. Here they stay on record as doubted: the booking sends them again, and the planner still takes their bases for possibly deleted. Only the first silent window after a heard one counts. If doubted pieces prove to have arrived, the link is not doubted again until it really loses a window. So a return window that is lost whole costs one window of repeats, once; nothing can tell it from an outage beforehand.

### When word can come in time
That one window made `ack-loss` later than in 2.0. Seed 74014 loses only return windows, so no doubt there is right. Its mean was 97.2 with the doubt, 63.7 without, and 65.3 at 16eeec2. Each row is one change by itself. Cells are urgent p99, urgent mean and mean, on 7a42adb9, except the first row, which is from a slightly earlier build.

| | Seed 74014, mean | `ack-loss` 74001 to 74020 | `eclipse` 1 to 24 |
|---|--:|---|---|
| No doubt | 63.7 | | 604, 12.6, 114.4 |
| Doubt on every far link | 97.2 | 474, 22.7, 37.0 | 181, 7.1, 76.0 |
| Doubt only urgent flights | 63.7 | 426, 19.9, 35.0 | 604, 11.4, 116.3 |
| Others go again only as hedges, and the planner takes them for unsent | 81.3 | 455, 20.6, 36.8 | 604, 11.4, 116.3 |
| A doubted job has a third of its worth | 97.1 | | 181, 7.1, 76.6 |
| A thousandth, so that it follows new work | 100.5 | | 181, 7.1, 76.8 |
| Doubt others only after a day's absence | 63.7 | | 604, 11.4, 104.2 |
| Doubt others only on a link that has missed windows | 63.7 | | 604, 11.4, 116.3 |
| **Doubt only if word cannot come before the next window closes** | **63.7** | **426, 19.8, 34.5** | **181, 7.1, 76.0** |
| That, but always doubt urgent flights | 63.7 | 426, 19.8, 34.5 | 181, 7.1, 76.0 |
| That, but always doubt urgent patches, spare copies too | 89.1 | 552, 22.3, 36.6 | 181, 7.1, 76.0 |

We guessed that repeats crowded out new work of their priority, but ranking them last gained nothing. About half of the loss stays when only the planner doubts. The rest was not traced. Doubting urgent flights looks harmless, but a test showed a patch still under way after it, until its spare copies were doubted too.

`eclipse`'s windows are shorter than their delay, and most of `ack-loss`'s are longer. There the neighbour says what it lacks while there is time to send some of it, so no guess is needed. The rule does not ask how much time. On `storm` 74001 to 74008 it gave 528, 13.6, 29.1 against 528, 13.6, 29.3. It was chosen on these seeds, and not tried on fresh ones. Only it was committed.

## The eve
One trace had a deploy wait for its batch past a trunk window, since the plan had another in time. That one failed.

## Ageing
A job that has waited 90 hours outranks one of 10 hours by 800 times, though nobody could be served in either. A cap gains a fifth, and lets a large job starve. Counting age from a job's first chance would not, but the order of sending was to be left alone.

## A shared patch
A job that yields a patch to a later trunk contact made the relay its holder, and no other cluster's job could have it sent sooner. Now one can. We found no small network in which this alone decides: in 48 that we tried, the result was the same without it. So its test guards the outcome, and does not fail on the old code.

## A winter
`TestAWinterOfDeepOps` passed for ten days of planned absence, outage and an unheard cluster. For the last, against 16eeec2, the ground kept 28.5 GB of patches against 27.9, and the links carried 296 GB against 317. The mean was 296 against 293. The urgent mean was 182 against 167, and its p99, which is the third worst pair, 1,772 against 1,037; that was not traced. In both, a bulk rewrite of 924 MB was a week late, which is now a known issue.

## Two other reports
**`day-small`'s urgent p99 of 309 against 2.0's 291,** on seeds 73001 to 73060. Eight pairs in four draws differ by over 30 minutes: two are sooner and six later. We replayed those draws with three more seeds for the simulator's own choices. Cells are the late urgent pairs in each of the four runs.

| Draw | 2.0 | 16eeec2 |
|---|---|---|
| 73015 | 2, 2, 2, 2 | 0, 2, 0, 2 |
| 73025 | 0, 0, 0, 0 | 1, 1, 1, 1 |
| 73027 | 1, 1, 1, 1 | 4, 4, 4, 2 |
| 73032 | 3, 5, 2, 2 | 5, 2, 3, 3 |

Two draws are scatter, and two are not. In 73025, today's code misses a nearly full window by the last few kilobytes of 23.9 MB. The cause in 73027 was not found. Fresh draws show no such loss: see [the table](lateness-table.md). `storm`'s bulk p99 was not replayed on the old seeds.

**Real processes against the simulator,** on `day-small` seed 61803 at speed 600, was not traced. A tenth of a second is a minute there, and the machine's load was over 300. One run of 2.0 had a mean of 361 minutes, with a median of 42 for a save alone, so the others were called off.
