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
