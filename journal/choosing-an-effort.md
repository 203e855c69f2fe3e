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
