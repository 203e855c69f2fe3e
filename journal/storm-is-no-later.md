# `storm` is no later than under 3.1

**The problem.** With no builds sent ahead and no time granted, `storm` was 1.07 times as late as under 3.1, on seeds 83001 to 83040. The most allowed is 1.05.

**The pairs.** Six of those draws were played under 3.1 and at 7399695d, and compared pair by pair. Changes of under half an hour were in favour of 4.0, by 0.1 minutes of the mean. The whole difference was 37 pairs that missed a window, against 22 that caught one, and those came in clumps.

The largest clump was in draw 83004. A relay's window to `ship-02` overlaps its own supply by four minutes, and more waits than fits. Which jobs fit follows the simulator's seed, in both releases:

| Pairs that fit, by `--seed` | 1 | 2 | 3 |
|---|--:|--:|--:|
| 3.1 | 33 | 19 | 19 |
| 4.0 | 20 | 32 | 19 |

So a single draw says little, and the first guess, that the change for [sites' relays](site-relays.md) had done it, was not pursued.

**More draws.** These are simulated with real costs, in minutes past the floor that the faults leave, at 2ee506f3.

| Seeds | Pairs | 3.1 | 4.0 | Ratio |
|---|--:|--:|--:|--:|
| 84001 to 84064 | 48,063 | 25.6 | 26.4 | 1.03 |
| 84065 to 84128 | 48,274 | 29.2 | 29.3 | 1.00 |
| 84129 to 84192 | 48,731 | 25.2 | 25.0 | 0.99 |
| All 192 | 145,068 | 26.7 | 26.9 | **1.01** |

4.0 was later in 75 draws, and sooner in 103. A draw's difference has a standard deviation of 4 minutes, so the ratio's standard error is 0.011 here, and 0.024 over 40 draws. The 1.07 is two and a half of those above 1.01, and was the worst of four shapes. So it was most likely chance, and nothing was changed. Those 40 draws were not played again at this commit.

**Lesson.** Forty draws of `storm` cannot tell 1.00 from 1.05. That takes about 150.
