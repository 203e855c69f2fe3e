# What the fixes cost

Each file in [bugs/](bugs/) gives its own cost in words. This is their sum in lateness and link bytes, from a183a37 to 6289305. Nothing was tuned.

## Simulated

One run of each built-in scenario, in minutes and GB. A change in the order of events moves single pairs by a whole window, so small differences are chance.

| Scenario | Mean before | After | Urgent p99 before | After | Links before | After |
|---|--:|--:|--:|--:|--:|--:|
| `day-small` | 14.6 | 14.6 | 7.9 | 7.9 | 1.198 | 1.207 |
| `ack-loss` | 14.0 | 14.1 | 20.6 | 21.6 | 31.622 | 31.622 |
| `deep-ops` | 19.1 | 19.6 | 228.7 | 227.3 | 169.665 | 169.511 |
| `storm` | 23.8 | 23.8 | 10.1 | 11.1 | 4.801 | 4.730 |
| `rush` | 113.8 | 110.9 | 536.4 | 536.4 | 2.724 | 2.724 |
| `drift` | 40.5 | 38.2 | 266.8 | 266.8 | 2.553 | 2.610 |

## On real processes

`lab run day-small --speed 400`, three times for each commit, alternately, on 32 AMD EPYC cores that ran nothing else. No run broke a promise, and the difference is within the spread.

| Commit | Means | Medians |
|---|---|---|
| a183a37 | 21.0, 21.0, 22.3 | 5.7, 5.3, 5.5 |
| 615c3e0 | 20.1, 20.9, 21.9 | 5.5, 5.4, 5.6 |
