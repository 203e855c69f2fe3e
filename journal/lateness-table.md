# Lateness against its targets

These are ratios of 3cd1d420 to release 2.0, with nominal costs, on seeds from 74001. Nothing was tuned on those. Each cell gives the result and then the target. [The figures](earlier-figures.md#lateness) have the minutes. Runs with hotfixes were scored from the simulator's `pairs.csv`, since the outside scorer knows only one generation for each op.

| Shape | Draws | Urgent p99 with hotfixes | Urgent mean with hotfixes | Mean, unchanged | Urgent p99 and mean, unchanged |
|---|--:|---|---|---|---|
| `day-small` | 40 | 0.45 (0.05) | 0.55 (0.2) | 0.97 (0.97) | 0.99, 0.94 |
| `ack-loss` | 20 | 0.65 (0.1) | 0.26 (0.15) | 1.05 (0.98) | 1.12, 1.15 |
| `storm` | 16 | 0.56 (0.5) | 0.54 (0.4) | 0.97 (0.97) | 1.32, 1.04 |
| `storm` | 20 | | | 0.96 (0.97) | 1.00, 1.03 |
| `staged` | 40 | | | 0.80 (0.72) | 0.85, 0.70 |
| `eclipse` | 40 | | | 0.39 (0.47) | 0.62 (0.35), 0.11 (0.12) |

The sweep was stopped on an overloaded machine. So `rush`, `deep-ops`, half the draws of two shapes, and real costs were not measured. A later commit changed how a new pair's first install is chosen.

## What is open
- **Every target with hotfixes was missed.** Between 1.2% and 1.9% of urgent pairs still lose a window, and a p99 falls only once that is under 1%. [Their causes](soonest-base.md#who-is-still-late-with-a-hotfix) are mostly required generations. The draws that we worked on flattered it: on an earlier build, 20 of `ack-loss` from seed 73001 gave a p99 of 16 minutes, and 12 of `day-small` gave 9.
- **`ack-loss` was worse with the ops unchanged, and has since been mended.** The cause was doubting a silent window: seed 74014's mean was 97.2 minutes with it and 63.7 without. With [a narrower rule](silent-windows.md#when-word-can-come-in-time), the mean is 0.98 of 2.0's, the urgent p99 1.01 and the urgent mean 1.00. That entry has each option's numbers. The rule was chosen on these same draws, and the table above is from before it.
- **`eclipse`'s urgent p99.** Of six draws that we traced, three had a first install that needed two trunk windows, and two a last hop that closed as the trunk's bytes were arriving.
- `storm`'s bulk p99 is 1.00 of 2.0's on 16 draws and 1.09 on 20, while its bulk mean is 0.95. So a rise of 11% is within what a few draws do.

## Fresh draws of the last build
The rule for silent windows was chosen on seeds 74001 to 74020, so 5b59a75e was played on 75001 to 75040, with nominal costs and the ops unchanged. No promise broke.

| Urgent p99 / urgent mean / mean | 2.0 | 5b59a75e |
|---|---|---|
| `ack-loss` | 344 / 14.2 / 36.7 | 344 / 15.0 / 35.6 |
| `day-small` | 388 / 11.8 / 19.2 | 388 / 12.0 / 19.7 |

`ack-loss`'s mean is 0.97 of 2.0's, and its urgent mean 1.06, just past the 5% allowed. `day-small`'s mean is 1.03 here and 0.97 above, so no gain is shown there.

## Real processes against the simulator
[The figures](earlier-figures.md#on-real-processes) have each run of `day-small`, seed 84117. At speed 600 the quiet runs' means were 20 to 46% over the simulator's, against a goal of 15%. At speed 100 the same draw was 11% over, though its machine was overloaded. The median pair is 3.8 minutes late in the simulator and about 8 at speed 600, a difference of 0.4 real seconds. So most of the gap is real time that the faster clock multiplies. Runs whose host was busy show the same: 1,059 s of waiting took the mean to 87.

We allowed 9098c70 270 s a run, which was too little. Its urgent pairs had all arrived, but its mean is unknown. The earlier gap between 1.0 and 2.0 on seed 61803 was not played again; one program's own runs differ by 3.4 minutes here.

## The last draws
[The figures](earlier-figures.md#lateness) are of 064b8c04, on seeds from 91001. One draw of `staged` with real costs left 13 pairs undelivered, [through a bug](bugs/waiting-release-taken-for-lost.md), so that row was played again with its fix. No other draw broke a promise. These are ratios to 2.0 at nominal costs, with the ops unchanged:

| Shape | Urgent p99 | Urgent mean | Mean (target) |
|---|--:|--:|--:|
| `day-small` | 1.21 | 1.14 | 1.00 (0.97) |
| `ack-loss` | 1.00 | 1.05 | 1.01 (0.98) |
| `storm` | 1.04 | 1.00 | 0.99 (0.97) |
| `staged` | 0.87 | 0.73 | 0.82 (0.72) |
| `eclipse` | 0.32 | 0.10 | 0.31 (0.47) |
| `deep-ops` | 1.00 | 1.02 | 1.02 (0.96) |

`eclipse` meets all three of its targets here. `day-small`'s urgent mean is past the 5% allowed, with the same share of pairs late; two earlier sets gave 0.94 and 1.02. Real costs add 1 to 5% to four shapes' means, but 29% to `ack-loss`'s. Neither was traced. `rush` at nominal costs and `deep-ops` at real ones did not finish on the overloaded machine.
