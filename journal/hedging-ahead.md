# Hedging on a full contact

**Problem.** On `rush`, where each relay loses its disk once a day, the urgent mean was nine tenths of the first release's, and we wanted under eight.

All figures are simulated, in minutes, as urgent mean / mean of all on draws with seeds from 1. Builds that should be equal differ by about 1.5 in
`rush`'s urgent mean on 80 draws, and by 0.5 in the other means. The scheduler before this work is 946ce9c.

## Where the time went
We traced the worst urgent pairs piece by piece. With each stale disk's true age, 8.7 of 28.9 minutes were forced on any design. Then we made one thing ample at a time:

| 40 draws | `rush` | `day-small` |
|---|---|---|
| As drawn | 28.9 / 40.3 | 9.1 / 20.1 |
| Relay storage, times 30 | 28.5 / 39.9 | 8.7 / 19.9 |
| Trunks and crosslinks, times 5 | 19.5 / 28.1 | 8.1 / 18.4 |
| Last hops, times 5 | 22.1 / 27.3 | 3.3 / 6.5 |

So `rush` wants second copies, and `day-small` fewer bytes on its last hops, of which only one window in twenty is full. The link fills those to 93%, of a possible 95%.
We had feared a regression, since 20 draws once gave 22. That commit, 3d35766, gives 27.2 / 45.2 on these 40. The search over orders then cost the urgent mean about 2, and gained the mean 5.

## Urgent hedges go ahead
In the commonest trace an urgent chain went by one relay, which was wiped, while the trunk to the other was full of routine work and had no idle time for a copy.
A hedge now goes before booked work that is worth less for each byte, if the contact cannot hold both.

| | `rush`, 80 draws | Link MB outside idle time | `ack-loss`, 24 draws |
|---|---|---|---|
| Before | 27.4 / 44.9 | 1,421 | 14.6 / 29.6 |
| Any hedge, on a contact that is 70% full | 23.4 / 41.6 | 1,502 | |
| Urgent ones, at 95%, with the merges below (08471c7) | 21.4 / 40.1 | 1,436 | 13.5 / 32.4 |
| The same with no hedge ahead | | | 13.6 / 30.0 |
| Only as far as relays and links have lately failed (35ca158) | 22.4 / 41.2 | 1,428 | |

On calm days the copies rescued nothing, so the last row stays. It learns too late from relays alone, and now counts the restarts of every site.
Copies between relays that are far from the ground took the built-in `ack-loss` from 0.14% of pieces sent twice to 1.35%, so they too wait for trouble.

## Merging what waits at a relay
One 13 MB image had a chain of 35 MB, all at a relay. [Earlier tries](which-patches.md) at merging over sent steps gained nothing. We think that they also merged steps which
the relay had delivered unheard. Now a step is replaced only if no window can have carried it, a new patch makes the same window, and that window is crowded.
A trunk's bytes count 0.3 of a last hop's. On 80 draws of `day-small` that gave 9.3 / 21.9 against 9.9 / 22.6, and the new costs alone 10.0 / 22.8. Without the test for crowding it was the same, with more builds.

This is the nearest that real patches come to pieces that survive a merge. A format whose pieces can be trimmed was not built: a coded patch applies only whole.

## Tried and dropped
| Idea | Result |
|---|---|
| Tell relays how many urgent intents wait for each job | `rush` 27.4 / 44.9 to 27.6 / 46.3 |
| Rank a hedge by the bytes in doubt, with the worth of the whole chain on it | `rush` 21.5 / 40.0 to 23.7 / 42.1, though two traces begged for it |
| Urgent work never yields to a later trunk contact | 23.1 / 43.1 to 23.5 / 43.7 |
| In trouble, no order may delay urgent work by a minute | 60 draws: 20.7 / 38.2 to 21.7 / 40.7 |
| In trouble, book other links at 85%, and yield less | 21.2 / 38.5 to 21.1 / 38.2 |
| Other weights for bulk, urgency, age, hops and risk; 60 tries | `ack-loss`, 50 draws: 33.2 to 33.9, against 33.5 |

One trace showed a relay sending the tail of a chain whose head had yielded. Mending that changed no mean. We then listed what 16 draws of `day-small` sent in
each full window, and saw little to reorder: mostly an urgent or large chain did not fit. Half of today's mean needs fewer bytes, or more window.

## The last choices were made on the manual's draws
Each target is within the noise of what we reach, so read the manual's table with this one. These are all the builds that were run on its 40 draws.

| Build | `rush` | `day-small` | `ack-loss` |
|---|---|---|---|
| Relays' restarts count (e22ab90) | 28.3 / 48.3 | 8.9 / 25.1 | 15.6 / 35.3 |
| And tails follow their heads (a56433d) | 28.7 / 49.3 | | |
| One restart in five relays is usual (88948a3) | 29.4 / 49.4 | 9.8 / 25.1 | 15.6 / 36.1 |
| Always hedge ahead | 25.9 / 46.1 | | |
| Every site's restarts count | 26.5 / 46.8 | | |
| And bulk is worth 0.75, not 0.5, and ages in 36 hours, not 12 (215b4cb) | 28.2 / 47.8 | 9.0 / 24.3 | 15.6 / 34.9 |
| The same, with a restart weighing more | 28.6 / 48.4 | | |
| **Bulk at 0.75, ageing in 12 hours (28ce784)** | 26.9 / 47.5 | 8.7 / 24.5 | 15.9 / 35.2 |

The manual's `deep-ops` row is from 215b4cb. At a56433d it was 4.5 / 11.7, with an urgent p99 of 43: three pairs decide that.

## Thirty times the rates
`storm` then has a mean of 0.5 on 12 draws if relays have thirty times the storage too, as smaller patches would mean. With the storage as drawn it is 3.1: a relay of 100 MB
is full of custody for a cluster that is silent, and has no room for a copy.

## On draws that nothing was chosen on
Seeds 1001 to 1080, at bf1124a, as urgent p99 / urgent mean / mean. No promise was broken.

| Shape | 7496711 | Now | Link GB, before and after |
|---|---|---|---|
| `storm` | 433 / 14.3 / 30.5 | 432 / 12.3 / 26.5 | 212, 335 |
| `rush` | 563 / 32.0 / 53.7 | 502 / 23.5 / 41.5 | 154, 189 |
| `day-small` | 359 / 10.8 / 25.6 | 296 / 7.3 / 21.7 | 91, 107 |
| `ack-loss` | 423 / 20.5 / 41.0 | 466 / 20.2 / 39.5 | 1,736, 2,096 |
| `deep-ops` (1001 to 1008) | 53 / 5.3 / 17.3 | 52 / 5.1 / 15.2 | 1,156, 1,401 |
| `drift` | | 374 / 12.4 / 22.8 | 161 |

So `rush` and `day-small` have more room than the chosen seeds showed, and `ack-loss` has none: its mean is 0.96 of what it was, where 0.915 was asked, and its urgent p99 rose.
