# Choosing an effort

**Problem.** The old rule had three faults. It considered the cheap efforts only under a backlog, so a 2 MB image cost 44 processor seconds on an idle link of 40 Mbit/s. The depot raised
the effort for a related app without telling it, so kubectl beside Helm took 162 s for an estimate of 16. And under a backlog it hurried patches whose windows were hours away.

**One sum.** Every effort, with and without related apps, is priced in seconds of lateness, and the least wins:

1. For each waiter, the time until the patch has been made, has crossed each hop's real windows, and has been applied. The old rule took a patch to fit any window that was open.
   Making is taken at two thirds and at twice its estimate, so a window that only a lucky build would catch counts half.
2. For each link, once, the time for which the bytes keep others waiting: four times their time at the link's *mean* rate, or one for an urgent patch. An open link that is idle charges a quarter.
3. Its processor time over all the cores, times the waiters that this delays.

The waiters are summed. The old rule took the most hurried of them, so one cluster in contact gave 39 others a larger patch.

**What we guessed wrong.** From "a fifth fewer bytes gives two thirds of the lateness" we worked out that a byte should cost over 10 times its time. At 20, `deep-ops` was six minutes
worse than at 6: large patches took the best effort, filled the cores, and missed windows. Between 2 and 6 nothing moved, so it is 4. [The runs](real-costs.md) are one seed each, and were made at 2 and 6, not at 4.

Counting only the builds that wait now was also too little. On busy cores a delay is passed on until the queue empties, so the third term is divided by the idle share, and has the usual queue added.
It is scaled by how much a wait would really cost those waiters: nothing, if all their windows open after the whole queue could be made.

**Related apps** are looked for only if they would win at a likeness of 90%, since looking reads them. The order then names them, and the depot runs exactly what it is told.

`stages` at 10 Mbit/s, one run on four cores of a busy machine, against zstd's path. It chose the swift coder throughout.

| | 25c844c, as published | Now | Goal |
|---|--:|--:|--:|
| Upgrades: time, bytes | 2.6, 0.26 | 1.27, 0.42 | 0.8, 0.45 |
| First installs: time | 1.24 | 1.14 | 1.0 |
| Helm's upgrade at 1 Gbit/s | 51 s | 5.8 s | 8 s |

Helm's upgrade at 10 Mbit/s is 0.8 s of saving, 4.6 of making and checking, 5.4 on the link and 1.4 of applying after that. It is one unit, so its check cannot overlap its making.
Sending before the check would save about a second, and we did not: nothing unchecked is shipped.

## On a quiet machine
Three runs of `stages`, each pair on seven cores of its own, gave 1.05, 1.07 and 1.13 for upgrades, and 1.04 to 1.06 for first installs. Bytes were 0.42. Median seconds:

| Upgrade | Save | Make and check | Link | Apply | Agent, and report | All | zstd's path |
|---|--:|--:|--:|--:|--:|--:|--:|
| Helm | 0.6 | 4.5 | 5.4 | 1.4 | 1.8 | 14.0 | 13.1 |
| Python | 1.0 | 1.5 | 1.0 | 0.5 | 1.7 | 5.7 | 5.5 |
| 112,000 files | 1.7 | 0.8 | 0 | 0.2 | 3.2 | 6.0 | 5.3 |

One second of each was the report waiting for others to join it. On a quick route an outcome now waits 20 ms. By subtraction that gives about 0.93 and 1.0; the quiet runs were not repeated.

**0.8 is missed, and no one stage has it.** zstd's path syncs nothing, keeps one copy, and checks nothing. Ours does each in turn, as the promises ask.

- **Sending during the check** could hide only the check, which is as long as the apply: a tenth at most, to about 0.86. A patch is named by the hash of all its pieces, and keyed by that, so none can leave before all are made.
  A builder is not trusted, and a wrong patch costs a window and a round trip. We left it.
- **Raw for Helm** would save 4 s of work, and take 4.7 more on the link.
- Sweeping x86 code by whole instructions took a fifth off making Python's patch, and is in the figures above.
