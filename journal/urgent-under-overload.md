# Urgent work on an overloaded ground

At 40,000 sites and 300 submissions a second, an urgent deploy [was shown after 11 and 45 s](forty-thousand-sites-again.md), and nobody knew how much of that was the lab's. The goal is 5 s. The median now meets it, and the worst does not.

All runs had one quiet virtual computer of 32 EPYC cores: eight for each replica, and eight for the lab. Both builds faced the new lab, and logged their long turns. They had three or five apps, where the earlier run had 25, since installing those takes six minutes. **Each wide figure is from one run.**

    lodestar lab ground --out run --program BUILD --cores 0-7 --cores 8-15 --cores 16-23 \
      --sites 40000 --windows 10 --apps 3 --steady 60s --phases overload

## The lab's share

The process that plays 36,000 nodes waits up to 5 s for a core. A second process for the operator alone would not have helped, since the urgent site and its relay wait there too. So those two are now real processes, and a script times `deploy` and `wait`. That site gets no routine releases, which flatters it: only the ground's queues are in its way.

| Seconds: median and worst | 1099a391 | With these changes |
|---|--:|--:|
| Shown, timed inside the lab | 5.7 and 18.5, of 8 | 2.9 and 12.4, of 13 |
| Shown, from outside | 2.7 and 19.0, of 13 | 3.3 and 7.8, of 16 |
| Saved, from outside | 0.55 and 6.1 | 0.60 and 5.2 |
| From outside, over 5 s | 4 | 5 |
| Routine deploys saved, of about 17,900 | 588 | 940 |

So the lab was not the main cause: the old build's worst is as bad from outside. The limit is about 1.1 s, of which the app's `minHealthy` is 1.

## What changed

Their gains in wall time were measured only together.

| What waited | Now | By itself |
|---|---|---|
| `wait` asks for history, status and a watch. After a release to all, each waited for a snapshot, and the watch for the board | In a fleet of over 512 sites, the loop answers for up to 32 named clusters, if one is urgent, and [only 50 times a second](bugs/urgent-readers-held-up-commands.md) | From running until shown took up to 11.3 s, and now 4.0. A snapshot takes 1.1 to 1.3 s on six shared cores |
| An urgent shipment waited for its signature behind all others | It [has its work's priority](bugs/urgent-behind-bulk-intents.md) | From saved until begun took up to 4.7 s, and now 2.8, with the next row |
| A release to all has a patch from each release that any site runs. Each had every site planned again | Only those that can reach its base | Planning was 22 s of the leader's 44, at 8,000 sites. In a test, ten such patches cost another site ten plans, and now two at most |
| A rollback waited for the whole decision of an urgent command to all | It passes, as it does a routine one | A hotfix to 40,000 takes 6.4 s to decide on six shared cores. The rollback was not timed again |

To make the board read urgent sites first was the other option. Its marks and cursors stand for one whole state of the ledger, and the snapshot would still have come first.

## Five times the mean rate

With five apps, `--steady 630s --rate 1.2 --phases steady` held for ten and a half minutes, which is what fitted in one run. Half an hour was not run. No leader changed, its loop was 42% busy, and the largest replica grew from 6.6 to 7.7 GB.

| Seconds | Samples | Median | p99 | Worst |
|---|--:|--:|--:|--:|
| An urgent rollback, on the wire | 232 | 0.005 | 0.33 | 0.81 |
| An urgent deploy from outside: saved | 437 | 0.06 | 0.50 | 0.81 |
| The same: shown | 437 | 1.1 | 8.1 | 36.8 |
| A release to a few: saved | 777 | 0.03 | 7.8 | 20.4 |
| The same: shown | 777 | 1.0 | 58 | 68 |
| A release to all: shown | 2 | 40 | | 70 |

## Smaller fleets

These are alternating runs, five of the old build and four of the new, with `--windows 12 --repeats 1 --phases release`.

| Seconds | 1099a391 | With these changes |
|---|--:|--:|
| 40 sites: installing 20 apps | 4.07 to 4.18 | 4.10 to 4.16 |
| A release to all: saved; shown | 0.02 to 0.03; 1.04 to 1.08 | 0.02 to 0.03; 1.04 to 1.06 |
| 2,000 sites: installing six apps | 6.2 to 7.0 | 6.2 to 7.2 |
| A release to all: saved; shown | 0.13 to 0.16; 4.45 to 4.76 | 0.10 to 0.20; 4.49 to 4.69 |

## The three rows

Every site had every release after both overloads and the steady run. Ten more overloads, of 400 to 2,000 sites on starved cores, also ended with every row right.

Reading gave one order that fits [the three rows](twenty-thousand-sites.md#where-it-stands). A stand-in reports an intent while it holds an earlier release. A late shipment no longer names that, so it drops it, which it then did not report. The next shipment has a patch from that release. Five of the ten runs had that old fault put back, and none showed it. So this stays a guess.

## What stands in the way

**A wide decision.** It takes 1.9 to 2.4 s on six shared cores, and up to 1 s more to apply. It gives way to three urgent commands and to no report, and nothing else is decided meanwhile. Two of the overload's five slow deploys waited 3 s between running and being shown, just as one was saved. More overtaking would only move that wait while urgent work keeps coming. The decision would have to survive a report, which needs a record of what it read.

**An urgent release to all.** Both of the steady run's were urgent, and all seven deploys over 5 s fell within them. The worst was saved in 0.5 s, and began 35 s later. The planner, the builds, the bookers, the signatures and the reports each take urgent work in order of arrival. Which of them held it was not traced. Small urgent work would have to pass wide urgent work in each.
