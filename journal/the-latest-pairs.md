# Why the latest pairs are last

**The problem.** With builds sent ahead, grants and hotfixes, `rush` and `storm` missed their aims for the mean, and `ack-loss` and `rush` theirs for the urgent p99. Nobody had traced why. All figures are simulated minutes with real costs, at 04c390cd, on seeds 83001 to 83016, under [the table's assumptions](../docs/figures.md#with-builds-sent-ahead-and-time-granted). A pair is *late* here if it is over 45 minutes late, which is nearly always a whole gap between contacts.

## How much of it any schedule would have

| | `ack-loss` | `storm` | `rush` |
|---|--:|--:|--:|
| Mean of all | 17.5 | 11.4 | 24.2 |
| Of that, pairs that are not late: mostly their turn on the last hop | 5.3 | 2.8 | 3.5 |
| Forced by relays' old disks, at their true ages | 0 | 0 | 2.5 |
| Forced by those and the pair's own bytes | 6.4 | 1.2 | 6.3 |
| Lateness past a floor that only a grant had made | 2.0 | 1.3 | 10.4 |
| Late pairs that a later hotfix had passed | 2.0 | 0.5 | 4.4 |
| Late urgent pairs | 7 of 480 | 6 of 1,489 | 52 of 1,923 |
| Forced by old disks and their own bytes | 1 | 0 | 32 |
| No later than an empty message without grants | 1 | 1 | 27 |
| Passed by a later hotfix | 4 | 0 | 6 |
| Urgent p99 | 351 | 12 | 534 |
| The least that old disks and their own bytes allow | 7 | 4 | 179 |

The rows overlap. The bound for a pair's own bytes is a maximum flow with hindsight of every fault, no other app's traffic, and expected sizes, so it is far from reachable. It gives no credit for a build that was sent ahead, and each pair's share is capped at its real lateness. The hotfix rows count what coincides, so they are upper bounds.

- **Half of `rush`'s late minutes are made by the yardstick.** The floor is taken on the plan as granted. A longer contact often overlaps the next hop's by a few minutes, which is enough for an empty message and a few megabytes. The floor of a hundred pairs then moves hours earlier, and most run when they would have anyway. [The whole wait](../docs/figures.md#lateness) has no such fault. We did not make `contacts wanted` avoid such overlaps: that would lower the figure and help nobody.
- **The floor takes an old disk to be an hour old,** where the simulator draws one to six. Three of the six worst groups of `rush` lay behind such a relay.

## The groups that were read
Each is the pairs of one cluster that missed one contact. The pieces on each link were listed for all but the last two rows.

| Draw, cluster | Late | Why |
|---|--:|---|
| `rush` 83011, mars-01 | 160 | Both relays were wiped. The second came back with 136 s of its crosslink left, which holds 5 MB |
| `rush` 83007, polar-01 | 83 | A contact failed, and the other relay was wiped. Its next trunk overlapped the last hop by 320 s, or 14 MB, which urgent work filled |
| `rush` 83003, mars-01 | 25 | The relay was down for 287 s while a trunk 17 minutes long was delivering to it |
| `ack-loss` 83016, mars-03 | 32 | Three urgent deploys had their 52 MB at the cluster 76 s into the contact. A later rollback's hotfix had arrived first, so they could no longer run, and their code came with its second generation, behind 318 MB |
| `ack-loss` 83003, mars-03 | 15 | An urgent 5 MB was built on 73 MB, and the only link in time held 53 |
| `ack-loss` 83011, mars-03 | 12 | An urgent 584 MB took most of an overlap of 370 s, and ended a contact later all the same. A routine app of 40 MB or more might have fitted. Why the search kept that order was not found |
| `storm` 83016, ship-03 | 11 | The cluster was not heard in two contacts. The second relay spent its 13 minutes on older work, urgent first, which the first may have delivered |
| `storm` 83002, polar-03 | 14 | The cluster was not heard in three contacts. The ground counted on a crosslink that carried other pieces, and sent no spare copy on an idle trunk, probably for want of room at the relay |
| `storm` 83012, mars-02 | 17 | A grant made an overlap of 288 s after a far trunk, whose interleaving holds a piece back for about as long |
| `rush` 83008 and 83001, polar-03 | 81, 112 | The relay's disk was put back within 80 minutes before the last hop |
| `rush` 83010, ship-03 | 49 | One relay was wiped, and the other's disk put back |

## What was tried
**Ask for more.** [The last entry](asking-for-time.md#what-stands-in-the-way) guessed that `rush` and `storm` ask for too little. So half of a contact was counted as doubtful, up to 25 minutes, in place of a fifth and 12. It was not committed: those two numbers in `wanted/terms.go` are the whole change.

| | Mean | Urgent mean | Urgent p99 | The whole wait | Contact time |
|---|--:|--:|--:|--:|--:|
| `rush` | 24.2 | 10.9 | 534 | 358 | +7.1% |
| With more doubt | 25.7 | 10.8 | 290 | 358 | +13.6% |
| `storm` | 11.4 | 2.4 | 12 | 394 | +3.6% |
| With more doubt | 10.6 | 2.4 | 11 | 393 | +6.9% |

Twice the contact time bought no wait, so the guess was wrong. `rush`'s urgent p99 moved by one gap with the same urgent mean. What is lost there is custody, and a longer contact does not bring it back.

**No automatic hotfix while an earlier urgent deploy waits.** This was thought through, and not built. It would have saved the three deploys of 83016. But a cluster that has not been heard may be running the very release that is being undone, and would keep it for hours. Holding a hotfix at the cluster until the earlier bytes have come would add a rule about which release runs. That rule [was added later](bugs/hotfix-passes-an-urgent-deploy.md).

## What stands in the way
No cause in the scheduler was found that was both general and certain, so none was changed. The next things to try are room for spare copies at a relay that holds a silent cluster's pieces, and less interleaving for pieces whose next hop is about to close.

## The table on fresh draws
These are ratios to 3.1 for [the figures](../docs/figures.md#lateness): seeds 84001 to 84040, and the first four for `deep-ops`, at 3aec1ab2. Aims are in brackets, and misses in bold. No promise broke.

| | `day-small` | `ack-loss` | `storm` | `rush` | `eclipse` | `deep-ops` |
|---|--:|--:|--:|--:|--:|--:|
| Mean, ops and plan unchanged | 1.01 (1.03) | 0.87 (0.88) | 1.03 (1.03) | 1.01 (1.03) | 1.01 (1.05) | 0.82 (0.85) |
| Mean, with all three | **0.36** (0.3) | 0.52 (0.55) | **0.44** (0.38) | **0.62** (0.45) | 0.28 (0.5) | 0.45 (0.5) |
| Urgent p99, with all three | 0.03 (0.1) | **0.26** (0.1) | 0.04 (0.1) | **0.77** (0.6) | **0.44** (0.1) | 0.10 (0.4) |
| Urgent mean: 3.1, and with all three, in minutes | 11.3, 1.8 | 19.2, 4.4 | 15.5, 4.9 | 29.5, 13.2 | 14.2, 3.7 | 12.2, 3.1 |
| Link bytes, with all three | **1.59** (1.5) | 1.21 (1.5) | 1.36 (1.5) | 1.45 (1.5) | 1.84 (1.9) | 1.47 (1.5) |

The aims for the mean were set without hotfixes, and that row was not played. Seeds 83001 to 83040 at f332622d had given means of 0.32, 0.48, 0.48 and 0.59 on the first four shapes, and urgent p99s of 0.05, 0.38, 0.05 and 0.82. Nominal costs were not played, so [what real costs add](lending.md) was not measured again.

## On real processes
One fresh draw of `day-small`, seed 84517, was played with `lab run --speed 600` on a quiet machine of 32 EPYC cores, with no builds sent ahead, grants or hotfixes. A tenth of a real second counts as a minute. 3.1 and 9098c70 ran side by side on 16 cores each, and in turn with them two runs of 04c390cd, three times. There are 699 pairs, of which 28 are urgent.

| Minutes, in the order of the runs | Median | Mean | Urgent mean | Urgent p99 | Link MB |
|---|---|---|---|---|---|
| 3.1, cores 0 to 15 | 10.0, 9.6, 11.9 | 63, 47, 73 | 45, 45, 56 | 253, 253, 257 | 1,715 to 1,740 |
| 04c390cd, cores 0 to 15 | 14.3, 12.1, 13.9 | 77, 53, 73 | 67, 58, 59 | 262, 256, 258 | 1,705 to 1,718 |
| 04c390cd, cores 16 to 31 | 16.0, 13.6, 16.3 | 68, 68, 99 | 53, 51, 61 | 264, 257, 259 | 1,688 to 1,723 |
| 9098c70, cores 16 to 31 | 447, 380, 393 | | | | 1,932 to 1,956 |

9098c70 was stopped after 225 s, when it had delivered 417, 458 and 436 of the pairs; its medians count the rest as never. The last two runs of 04c390cd had delivered all when they were stopped after 330 s. The host withheld the processors for 42, 10 and 175 s in the older programs' turns, and for 136, 23 and 43 s in the newer's.

**4.0 is later than 3.1 here,** by 2 to 4 minutes in the median on the same cores, which is 0.2 to 0.4 real seconds a pair. The means differ by less than one program's own runs. But the set-up was at fault: 4.0 shared its disk and memory with a second run that was busy at the very same moments, and 3.1 did not. So each was then played alone, at the same speed, once, on six cores of a busy computer:

| | 3.1 | 3aec1ab2 |
|---|--:|--:|
| One deploy of 200 kB on open links, real ms, medians of 16: saved | 68 | 55 |
| From then to its hook | 139 | 132 |
| From the hook to the first start, and on to the last | 61, 92 | 61, 91 |
| In all | 363 | 333 |
| 24 deploys wait for one contact: mean fleet seconds from its opening until an app runs | 748 | 751 |
| The same draw's first nine hours: the median of 28 pairs, in minutes | 5.2 | 4.7 |
| Processor seconds in four of those hours | 47 | 44 |

No stage is slower alone. A whole day of each alone, on a quiet machine, was not played. A seventh day, on a5c7d6fe with twelve cores of a busy computer, was played to keep the record of the broken promise, and broke none.

**One of the six runs of 04c390cd broke a promise:** at 56,330 s, none of `nav-6`'s two replicas on earth-01 ran a good release. That app had a broken release and four good ones under way, and that turn's host withheld 136 s. The record was not kept, so the cause is unknown.
