# Twenty thousand sites on one ground

2b1b8942 held 5,000 sites, lost its leader again and again at 10,000, and answered no save at 20,000. This is how each wall moved, and what stands next.

## The question for a larger computer

On six shared cores the leader's loop was busy for 92% of the time, and on a processor for 32% of it. So they could not say what three replicas of eight cores do at 20,000 sites: whether the leader stays, and where the time goes. Then: what stops first at 40,000?

Unless marked, figures are from one virtual computer with 32 EPYC cores and 64 GB. Each replica had eight cores, and the stand-in the rest. A profiler ran in every process. The first runs, marked *early*, gave each replica seven cores of a newer processor.

    lodestar lab ground --out run --sites 20000 --apps 20 --windows 12 --steady 20s \
      --cores 0-7 --cores 8-15 --cores 16-23 --phases release,failover,recall,backup,empty,return,overload

## Where it stands

The run of 20,000 had 2,000 relays and 20 apps, at 959a8cc8. Times are in seconds, and two figures are the median and the worst. No phase of the runs below had a change of leader that nothing caused.

| | 20,000 sites | Goal at 40,000 |
|---|---|--:|
| Installing 20 apps | 234 | |
| A release to all: saved | Median 2.6 and worst 2.7, of three | 4 |
| The same: forecast; shown | 16 and 17; 28 and 37 | 45 |
| An urgent rollback during it, on the wire | Median 0.6 and worst 2.0, of three | 0.5 |
| The same as the leader is killed | 6.1 and 8.8, of three | 4 |
| The release is then shown | 50 and 50, of three | |
| A rollback to all: saved; at half the sites; at the last; shown | 4.5; 9.1; 12.5; 23, once | |
| Shown, after every trunk was down for 30 s | 36 and 43, of three | 60 |
| An urgent deploy shown, at 300 submissions a second | 13 and 36, the only two | 5 |
| A restart; an empty replica | 21 and 35; 42 and 42, of three each | 20; 60 |
| A backup | 3.5, once, of 238 MB | |
| The largest replica | 11.1 GB | 16 GB |

**That run's last check did not end.** Two and a half minutes after the overload, 3 of the 320,002 rows of sites in contact still waited for one routine release, with the ground idle. The others ran what was wanted. All three were of one deploy to five sites, and another release of that app was being sent ahead to the two that were looked at. Whether the stand-in or the ground is at fault is not known: the computer ran out of memory under a second reading of the whole status, and the run's own list of wrong answers was lost with it. Two smaller overloads, of 200 and 600 sites, did not repeat it. The runs of 40,000 sites and of 20 hubs ended with every row checked.

With few apps, 40,000 sites hold too:

| Seconds | 40 hubs, 2 apps, at 646d4011 | 4,000 relays, 1 app | 4,000 relays, 3 apps, at 222630f2 |
|---|--:|--:|--:|
| Samples | 1 | 1 | 3 |
| A release to all: saved; shown | 7.6; 39 | 7.7; 44 | 6.0 and 10.6; 52 and 62 |
| An urgent rollback during it | 5.6 | 5.1 | 4.9 and 8.4 |
| The same as the leader is killed | 2.5 | | |
| The largest replica, GB | 4.9 | 7.0 | 8.9 |

With 20 hubs for 20,000 sites of three apps, *early*, a release was shown in 19 s, and 14 s after the trunks' return, once each. A million rows were not tried, since three such replicas and the stand-in do not fit in 64 GB.

Smaller fleets are no slower. These are three alternating runs each of bf50515f and e2289f37, on a quiet computer of 32 cores. Other work landed between those two.

| Seconds | Before | After |
|---|--:|--:|
| 2,000 sites: installing six apps | 9.8 to 10.2 | 7.1 to 7.5 |
| A release to all: saved; shown | 0.66 to 0.68; 4.4 to 4.5 | 0.16 to 0.20; 4.3 to 4.4 |
| 40 sites: installing 20 apps | 4.1 to 4.2 | 4.1 to 4.2 |
| A release to all: saved; shown | 0.03; 2.8 | 0.03 to 0.05; 2.8 to 2.9 |

## The stand-in

A socket for each site needs 36,000 files at 40,000 sites. The stand-ins now talk to each other in memory, and only the ground's neighbours have sockets. The ground's own traffic is as real as before.

## 1. A busy leader was called deaf

There were three ways to that verdict.

| Cause | Rule now |
|---|---|
| The datagram was still among the loop's spare work | The verdict is spare work too, and so comes after it |
| A follower that was 15 s behind told of a bundle as if it were new | A bundle that has waited for 3 s is not told of |
| Among thousands of neighbours, some bundle is always lost | With over 16, a replica that hears others needs a second miss, half a minute later |

A replica that hears nobody still gives way in 3 s. A patience that grows with the neighbours was the other option. It would have slowed that case, which is the one that matters.

## 3. Work for each relay, for each site

A profile shows these only at the size where they already hurt. So `growth.Check` builds a test with a counter on each block, plays it at two sizes, and names the blocks that grow faster than the input. Its first run found the rows marked *counted*, which the design had missed.

| Work | Was, for each | Now |
|---|---|---|
| Electing a clock | Datagram: up to relays² | Once a second, and one of each group of like clocks is weighed |
| Offering an inventory | Inventory: every relay | An index of who follows whom |
| A new leader's offers and shipments | Relay: every site. Site: every relay | The relay's share, and the site's region |
| Signing | Turn of 128: every posting that waits. Contact that opens: the same | Two lines by turn, a line by time, and an index by addressee |
| A route's risk (*counted*) | Booking: every site and relay. It was 14 s of the loop's 54 at 20,000, on the shared cores | A count, and the region's own links |
| A hub's news (*counted*) | Site: wake every site, each of which looked at every site. 235 million steps for 640 sites | It wakes that site and the relays |
| Relays' statuses | Batch of reports: every relay. 1.1 s of a release's 17 | Only for a relay's own news |
| Has this release failed, or is it kept? | Deploy to one shop: every shop. 4 s of the loop's 55 under overload | A gist of each app, which follows the changes |

## 4. Overload, and the 108 s

At 2,000 sites and 300 submissions a second, on the shared cores, an urgent deploy was saved in 4 s and not shown in 100. The profile had the answer: hearing datagrams took 2 s of the loop's 55. They are spare work, which got 2 ms a round however long the round was, and each round was full of routine submissions. So the site's acknowledgements and its report waited behind a queue that hardly moved. The patch was not the cause.

- Spare work now gets a third of a loop that is full. A first version let a slice in after every 4 ms. Slices take up to 25 ms, so they got 85%, and a wide save took 13 s. Posts and timers now have twice what the slices took.
- Posts pass a long round of timers, since a release wakes 2,000 links at once.
- Reports from sites with urgent work pass the others.
- Admission goes by how long work waits, on the leader, which tells the others. Counts had let 768 submissions in, at 25 ms each.
- It admits a trickle and not nothing, since a release to all strains the leader for 20 s and other deploys must go on. It opens by doubling, since all who were refused are waiting.
- A routine request says so in its purpose, and is refused before its token is checked.

The builders' backlog is no part of it. A long queue of real patches is ordinary, urgent ones pass it, and to refuse for it would stop a large commit for hours.

| 2,000 sites, 300 a second | Urgent deploy shown: samples, median, worst |
|---|---|
| Before, shared cores | 2: 20 s, and over 100 s |
| After, shared cores under a load of 70 | 2: 10 s, and 39 s |
| After, *early* | 18: 1.0 s, and 2.2 s. The stand-in itself waits 1 s before it reports |

In that last run, 1,481 of 5,884 routine deploys were saved, and the rest gave up.

## 5. A release to all

The answer waited for a forecast of each site, made on the leader's loop before the release was sent. With `Prefer: return=minimal` it comes at the commit, and a strained leader leaves the forecast to a follower. At 2,000 sites, *early*, it was saved in 0.17 s and forecast in 0.58.

Workers verify notices. That had been 5.9 s of the loop's 32.7 at 5,000 sites. The rest of the loop is flat, so each further change was small. These are seconds of the leader's loop for one release at 20,000 sites, *early*, of about 20 in all.

| Change | Took |
|---|--:|
| Reviewing relays only for their own news | 1.1 |
| Remembering which sites have no holds, and no outboxes | 0.7, and 0.3 to 0.7 |
| Packing large decisions: their parts were stored, scanned and deleted | 0.3, and the log's writing |
| Decoding records on several cores; picking clusters in order; sorting writes once | About 0.7 of the save |

## 6. A founding that no entry held

At 44,000 nodes the fleet is about 12 MB, and with its plan it passed the log's 14 MiB. Raising that limit would have raised what any machine may send a controller, and what 3.1 must read. Packing fails, since keys do not shrink. So such a command goes through the log in parts, as decisions do. The fleet alone must still fit in 14 MiB, because a replica copies it as one record.

`init` took 68 s and wrote 1.5 GB for 44,000 sites, on the shared cores.

## What stands in the way

**One loop.** For a release at 20,000 sites the leader signs and verifies about three notices each for a site. At about 25 and 60 µs, that is 5 processor seconds, or 0.6 s of eight cores. With the stand-in's two waits of a second, the least is about 3 s. It takes 28, nearly all computing on the leader's loop, while five of that replica's cores idle. The last sites are last only by their place in the line. These are the loop's shares over three releases, with 20 apps:

| Work | Seconds, of about 95 |
|---|--:|
| Sending, of which copying regions for their bookings is 10 | 20 |
| Deciding, of which reports are 11 | 19 |
| Following the ledger | 14 |
| Planning | 11 |
| Hearing | 9 |
| Signing | 7 |

Links, notices and bookings are 36 of those, so loops for groups of relays would gain a third at most. They were not built. The ledger and the planner must be divided too. A cheaper step is to book a region less often while the loop is behind, since the piles of the sites that are away are copied again every 3 s.

**A release to all is one decision.** At 40,000 sites it held the loop for 3.2 s to decide and 1.1 s to apply, before the last changes of section 5. An urgent rollback waits for both. It would have to be decided on a snapshot, and made again if anything urgent came between. A turn of 10 s would cost the leader its sessions.

**Urgent work shares the datagrams' queue.** Under overload at 20,000 sites, four releases to all were admitted in a minute and a half, since admission counts submissions and not targets. An urgent deploy's acknowledgements and report then wait behind theirs. That may also be why a new leader saved a rollback in 0.5 s and sent it after 6, which is not traced.

**Health checks** took up to 12 s while the trunks returned. The checker shares a process with the stand-ins, so some of that may be its own.

**The plan** is still one value of at most 12 MB, about 900,000 contacts. That is eleven windows for each of 40,000 sites, unless the plan repeats.

**An idle ground waits 3 s.** At 2,000 sites the intents arrive in 0.5 s and the pieces after 2 to 3.4, because a link's queue that was made before the patch stands for `replanGap`.
