# Forty thousand sites, and a million rows

[Twenty thousand sites](twenty-thousand-sites.md) held on one ground, with the leader's loop as the wall. Now 40,000 sites of 25 apps hold too, and no leader changes without cause. Most of the goals were still missed; [the second run](forty-thousand-sites-again.md) has later figures.

## The question for more computers

Three replicas of a million rows and the stand-in do not fit in one computer's 64 GB. On five shared cores the stand-in alone takes two, and a run of 5,000 sites is already short of processor. So what do three replicas of eight cores do with 40,000 sites of 25 apps: how much memory do they take, where does the leader's loop spend a release to all, and what does urgent work wait for? Four computers are the fewest that can say.

## Where it stands

This is one run at 51e6783c, with 4,000 relays and 808,000 contacts. Each replica, and the stand-in, had a virtual computer of eight EPYC cores and 32 GB, with transparent huge pages always on. A profiler ran in every process. The hosts stole a few percent of the processor, and at times 30%.

    lodestar lab ground --out run --hosts A,B,C,D --host N --sites 40000 --apps 25 --windows 10 \
      --repeats 3 --steady 20s --patience 10m --phases release,readers,failover,return,overload

| Seconds: the median and the worst of three | Measured | Goal |
|---|---|--:|
| Changes of leader that nothing caused | 0 | 0 |
| A release to all: saved | 8.0 and 9.3 | 4 |
| The same: forecast; shown | 25 and 25; 62 and 71 | 45 |
| An urgent rollback during it, on the wire | 0.24 and 0.27 | 0.5 |
| The same as the leader is killed | 3.8 and 40 | 4 |
| The release is then shown | 87 and 131 | |
| Shown, after every trunk was down for 30 s | 29 and 33 | 60 |
| An urgent deploy shown, at 300 submissions a second | 5.5 and 31 | 5 |
| A killed leader's restart, during a release to all | 39 and 49 | 20 |
| An empty replica | Once: it had the ledger after 43, and was not ready at 100, which is not traced | 60 |
| The largest replica | 16.2 GB in releases, 17.8 under overload, and 18.6 in the last check | 16 GB |
| Installing 25 apps | 506, once | |
| 1,000 consoles at once: the first screen; later ones, through three releases | 1.3 and 3.3; 0.55 and 10 | |
| The slowest health check meanwhile, asked on the replica's own computer | 1.6 | |

All 1,000,002 rows were checked at the end, and none was wrong. Reading them took 51 s. Under overload, 627 of 5,884 routine deploys were saved, and no release to all.

Each release began as soon as the last was shown, with that one's receipts still to do. In an earlier run, one that met an idle ground was shown in about 35 s. Other samples of the urgent rollback were slower: 1.9 s beside the consoles, 2.9 s in that earlier run, and 6.5 s as the trunks returned, each the worst of three. The third restart took 13 s.

## What changed

Gains marked *small* are from 2,500 or 5,000 sites of 25 apps on five shared cores. The first changes were measured only together: a row's live heap fell from 10.9 to 8.5 kB, *small*. Before them a release cost the loop 950 µs a site, of which deciding was 290.

| What waited, or grew | Now |
|---|---|
| An urgent rollback waited for the decision of a release to all: 4.9 and 8.4 s at 40,000 sites of three apps | A command with over 512 targets is decided on a snapshot. An urgent one overtakes it, three times at most |
| Admission counted submissions | It also counts targets |
| An urgent site's datagrams queued behind all others | Each neighbour has a queue, and those with urgent work go first. So do their reports |
| A new leader sent an urgent rollback after 6 s | Every link had woken and copied its region on the loop. A region is now copied when a worker is free, urgent ones first |
| Each site's two reports, its receipt and its shipment | A leader that is behind puts off, for 30 s at most, the report that only confirms, and what follows a settled pair |
| Encoding intents, copying regions, verifying parcels, loading pairs | On several cores |
| A restart during a release took 44 s, of which the ledger's load was 14 | With the parallel load, a follower's took 15 and 26 s |

Four faults showed only at full size.

**A thousand consoles were never served for long.** Each few questions had a snapshot of their own, and each snapshot's alerts read every site under one lock: 50 s of 80. Pulses waited behind them, so every console began again, for ever. No snapshot is now made while questions wait for a worker, and so a longer queue shares more. That left about 1,000 lost connections at each release to all. With pulses that wait for no worker, it is 80 in three releases.

**A thousand watches would have held a thousand copies of their rows,** at some 50 MB each. Updates of over 500 rows now take turns, four at once. With 1,000 at once on an idle follower, 197 had been sent their 21 MB within 30 s. Its slowest health check took 0.06 s, and it grew by 1 GB.

**A routine deploy waited for over two minutes after a change of leader.** The search for wanted contact time finishes sites out of turn, and each had the next 128 drafted again: 25 s of the loop's 48. Drafts are now kept, and the search waits. That was not measured again from the same state; a minute after a change of leader, two deploys took 5 s.

**The collector crowded out the loop.** A replica has [four threads for each core](builders.md), and the collector takes all of them. With a large heap it now has one each. The loop's share of a core rose from 83% to 92%, and the stand-in's slowest health check fell from 5.9 to 3.2 s. A release was shown no sooner: 61 s before, and 62 after.

## What failed

Giving all datagrams one place among the spare work let hearing have 0.8 s of the loop's 47. Round trips grew to many seconds, links were taken for failed, and routing round them was quadratic in the relays. Datagrams now have up to half of the places.

The first figures at full size were twice as slow, with a leader whose host stole 45% of its processor. Look at steal before believing a profile.

## The plan

The limits of 50,000 nodes and 1,250,000 rows were there already. So were plans that repeat, but only the lab could make one. A file can now say `#repeat-every 24h`, and 40,000 sites with eight contacts a day then need 640,000 contacts for ever.

A period for each link was the other option. It would let one link differ, but needs a new wire form, which a site that runs 3.0 would read as one cycle. With one period, a plan cannot keep a dropped link for a site that knows no other, so `contacts apply` warns of that. The simulator draws no repeating plan.

The plan is still one value, and each change logs all of it. Storing it by link was not built.

## What stands in the way

**One loop,** which is busy throughout a release. No part is large any more, and much of each is waiting for memory:

| Work | Seconds, of 138 |
|---|--:|
| Deciding and applying, mostly reports | 25 |
| Following the ledger | 18 |
| Sending | 14 |
| Hearing | 14 |
| Copying regions | 11 |
| Planning | 11 |
| Signing; taking notices; reading reports | 8; 8; 7 |

Loops for groups of relays, and deciding reports on several cores, were not built.

**A wide decision's entry.** Once it is proposed, nothing passes it while it is copied and applied. That is up to 3 s for an urgent rollback. Deciding it takes about 3 s more, on one core.

**A replica can lead before it has read every site.** It sends nothing until then, or it would recall their patches. That was the rollback of 40 s: the new leader had been restarted 80 s before. It should not stand for election while another could.

**A restart** in a release spends 12 s on notices that its siblings pass it, mostly verifying them, before it is ready.

**The three rows** that [never got a release](twenty-thousand-sites.md#where-it-stands) are not explained. Reading the planner found no cause, and four overloads of 1,500 and 2,500 sites settled. `lab ground` now prints such a row at once, with what its site has.
