# Forty thousand sites, a second time

[The first run](forty-thousand-sites.md) held, and missed most goals. A release to all is now shown in 36 s where it took 62, and a restart takes half as long. Urgent work under overload still misses its goal, and the lab itself is now a large part of that.

## The question for more computers

At 10,000 sites on six shared cores, the stand-in and its waiting clients take half of the processor, and a health check waits 14 s for a core. So those cores cannot say what an urgent deploy waits for under overload, where the 8 s of a wide save go, or what three replicas of eight cores make of the goals. Four computers are the fewest that can. They were held twice, for 15 and 29 minutes. The first time gave only profiles: see [what failed](#what-failed).

## Where it stands

This is one run at 18e09203, with 4,000 relays and 808,000 contacts. Each replica, and the stand-in, had a virtual computer of eight EPYC cores and 32 GB, with transparent huge pages always on. A profiler ran, and a few steps were logged. The stand-in had `GOMEMLIMIT=27GiB`. The hosts stole 2 to 7% of the processor.

    lodestar lab ground --out run --hosts A,B,C,D --host N --sites 40000 --apps 25 --windows 10 \
      --repeats 3 --steady 20s --patience 6m --phases release,failover,return,overload

| Seconds: the median and the worst of three | At 51e6783c | Now | Goal |
|---|---|---|--:|
| Changes of leader that nothing caused | 0 | 0 | 0 |
| A release to all: saved | 8.0 and 9.3 | 6.5 and 14.3 | 4 |
| The same: shown | 62 and 71 | 36 and 44 | 45 |
| The same: forecast | 25 and 25 | 31 and 40 | |
| An urgent rollback during it, on the wire | 0.24 and 0.27 | 0.20 and 1.4 | 0.5 |
| The same as the leader loses power | 3.8 and 40 | 4.1 and 6.9 | 4 |
| The release is then shown | 87 and 131 | 58 and 62 | |
| Shown, after every trunk was down for 30 s | 29 and 33 | 28 and 34 | 60 |
| An urgent rollback meanwhile | 6.5 at worst | 3.9 and 4.1 | |
| An urgent deploy shown, at 300 submissions a second | 5.5 and 31 | 11 and 45, the only two | 5 |
| A restart, from listening until ready | 39 and 49 | 20 and 22 | 20 |
| An empty replica, until ready | Over 100, once | 44 and 47 | 60 |
| The largest replica, GB: in releases; under overload; in the last check | 16.2; 17.8; 18.6 | 15.6; 15.8; 16.8 | 16 |
| Installing 25 apps | 506 | 379 | |

All 1,000,002 rows were checked at the end, and none was wrong. Memory was read after each phase. The empty replica ran c340485e, and was timed from its launch after the stand-in had ended, so the ground was idle. It had the ledger after 23 s, and then copied a thousand small releases, two at a time.

**Part of the gain is the lab's.** Its one lock made operators queue behind the sites, and that is gone. The loop, which had been busy for all of the 62 s, now works 37 processor seconds for a release.

**The lab is still the slowest part of the small figures.** Its process waited up to 4 s for a core during releases, and 10 s under overload, and an operator's request needs several such turns. The ground's logs tell its share:

| Seconds | At the client | In the ground's log |
|---|---|---|
| A release to all, saved | 6.5 and 14.3 | 3.6, 5.3 and 2.4, from reaching the leader until that had applied it. Urgent rollbacks overtook the first two |
| An urgent deploy under overload, saved | 0.1 and 29.5 | 0.08 and 0.18, from its submission. No request of the second's upload took 0.4 s |

With the trunks down, and so the stand-in idle, a release to all was saved in 2.7 and 4.6 s. At 5,000 sites and 100 submissions a second, on six shared cores, eleven urgent deploys were shown in 2.2 and 5.1 s.

**Smaller fleets** ran `lab ground --windows 12 --repeats 1 --phases release`, each release with its own lab, alternately and three times each. They had six cores of a computer under a load of 70 to 90.

| Seconds | 2b1b8942 | c340485e |
|---|--:|--:|
| 40 sites: installing 20 apps | 4.15 to 4.20 | 4.11 to 4.19 |
| A release to all: saved; shown | 0.02 to 0.04; 2.8 | 0.03 to 0.04; 1.05 |
| 2,000 sites: installing six apps | 15.1 to 17.3 | 8.9 to 13.4 |
| A release to all: saved; shown | 0.85 to 1.11; 4.59 to 4.66 | 0.10 to 0.17; 4.62 to 4.85 |

So one figure is up to 5% slower. Half an hour of steady load at 40,000 sites was not run, nor 40 hubs again.

Of the 23 outside cases on scale and backlogs, 22 passed under a load of 60. The other found a status in two waves 2.4 times as slow as a plain one, where 2 is allowed. Run once more by itself, it gave 1.1, and so did a build from before this work.

## A replica that led too early

A replica that has yet to read every site says that it is cold. It stands for election half a second after a warm one, and if only its log is whole, it wins and gives way after a second. In the run, the leader lost power 2 s before a restarted replica had read its last site, and the third was elected.

Two other options were not built. If a cold replica never stood, the group could have no leader. To send urgent work while cold, the node would have to be active with most shipments unknown, and it would recall their patches.

The first version handed the lead over twice at a founding, since the leader applies that first and so seemed the only cold one. A leader now never turns cold.

## What changed

The gains in wall time were measured only together. These are from profiles, and *small* is 10,000 sites of ten apps on six shared cores.

| What waited, or cost | Now | By itself |
|---|---|---|
| A report took the place of its site's last, far back in the line of a release to all | An urgent site's goes ahead all the same | It waited 16.7 s, *small*, and 0.1 ms at full size |
| Signing was shared among cores, but the loop took part and waited | A worker signs. Urgent notices pass it, and their cutoffs allow for its batch | Signing took 12.9 s of the loop's 113 while installing, and its offers now take 2.0 of 111 |
| Sites were taken in order of name. Each inventory had its region booked again | They go region by region, and a region with nothing to send is booked at a pace | Copying regions fell from 11 s of 138 to 4.7 of 111 |
| Every new patch woke every link, and had every region booked | Only one that had been missing does | Not timed alone |
| Each region's copy had the ground's ways to all 4,000 relays, and every waiting pair a large map of forks | Only its own, and pointers | Those held 0.7 of 7.3 GB before |
| The board read a wide change on one core, and every reader waited | On four | 5.0 to 5.7 s became 1.2 to 2.3 |
| A brief answer read 40,000 steps from disk. A repeated request took a snapshot of its own | Neither does | Not timed alone |
| After a restart, the loop verified what its siblings passed it | Workers do | 12 s became 3.5 |
| Every pull of 64 logbook pages sorted all the streams that were left | They are sorted once | 2.9 s of each restart, and the likely cause of the empty replica that never became ready |
| A copy of the ledger waited for a sync and two loops for each MiB | Four parts are under way | 43 s became 23, but that ground was idle |

## A thousand watches

The health check of 7 s was the lab's own wait. With 1,000 watches of 2,000 rows each, the lab timed one at 13.9 s, while `curl` from another process never waited over 0.15 s, in 326 checks. Decoding two million rows keeps the lab's goroutines queued. It now prints its own longest wait beside the check. The last watcher's first rows still take 10 to 24 s on shared cores.

## The three rows

No cause was found for [the rows that never got a release](twenty-thousand-sites.md#where-it-stands). The reports and changes that are put off, the queue of builds, and the planner's waits for patches and comparisons were read again. One fault of the stand-in could do it: it dropped a release without reporting that, so the ground could choose it as a base. That is fixed, but it was not shown to be the cause. Four more overloads, of 5,000 to 40,000 sites, ended with every row right.

## The plan by link

It was not built: a new stored format, and the planner's indexes, could not be finished and tested in the time. With 40,000 sites and 648,000 contacts, adding one contact took 10.1, 7.9 and 8.0 s on an idle ground, and a whole new plan 14.3 s. It held the leader's loop for up to 0.7 s at a time, and changed no leader. At 10,000 sites it took 1.9 s, *small*.

The run's own plan of 808,000 contacts is 12.5 MB, so no change to it is accepted: the limit is 12 MB. Only the lab can install such a plan. Give it `--windows 8` for the phase `plan`.

## What failed

The stand-in ran out of its 32 GB as the last apps were installed. With a limit, but without huge pages, it then installed five apps in four minutes, with the ground idle between them. A profile had 13% in the runtime's walk of one lock's waiters, which led to the lab's lock.

The worker first signed only once 300 notices waited. A slice posts fewer than that, so it hardly ever ran.

At 2,000 sites the last ones still run about 3 s after the first. Having the ground book a region within half a second of new work did not clearly change that: 5.0 to 7.3 s against 5.8 to 6.6, on busy cores. It was not kept.

## What stands in the way

**One loop,** still. Signatures alone need about 1.3 s of eight cores, and the stand-in waits 2 s, so the least is about 4 s. The loop was busy for 88% of the 131 s that three releases took, and the last sites are last only by their place in the line.

| Work | Processor seconds, of 111 |
|---|--:|
| Deciding and applying, mostly reports | 20 |
| Following the ledger | 14 |
| Hearing | 12 |
| Sending | 12 |
| Planning | 11 |
| Taking notices; reading reports | 6; 10 |
| Copying regions | 5 |

Beside it, the collector took 186 s, bookings 42 and the search for alerts 31. Deciding reports off the loop would need a snapshot for each batch, and was not built.

**A wide decision.** It takes 1.3 to 3.9 s on a worker, and no report is decided meanwhile. It then holds the loop for up to 1.1 s. An urgent deploy that ends just then is shown 5 s after its report, since the board must read the wide change first.

**The lab's operators share a process with 36,000 stand-ins.** Until they have their own, no figure under 10 s at this size is the ground's alone.
