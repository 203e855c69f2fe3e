# Splitting the ground's loop

## The problem
Raft, the ledger's rules, planning, every view and every datagram shared one loop. At 2,000 sites and 200,000 rows, a whole status held it for 2.6 s, a search for alerts for 1 s, and an urgent rollback waited 47 to 77 s behind a release to all. [Reads on the loop](reads.md) had been enough for 40 clusters.

All figures below are from four cores of a machine whose load was 20 to 150, mostly from single runs. They show ratios better than times.

## Views off the loop
The rules change pairs and sites in place, and the leader even does so on trial. A reader elsewhere needs records that nobody changes.

| Option | Why not, or what it costs |
|---|---|
| Keep views on the loop, incremental and in slices | Every view needs its own slicing, and 200,000 rows are 2 s of the loop at each start. Not built |
| A second ledger behind a read-write lock | One whole status then stalls every other reader. Not built |
| Make the ledger's own records immutable, and copy before each change | Half the memory, and the leader would decode nothing. But some 25 places change records, and one that was missed would show an uncommitted state. Not built |
| Copy the changed records deeply on the loop | The copy must follow every field that a message gains. Not built |
| A snapshot decodes its own records from a frozen key space | Chosen. It is right by construction, and the loop only notes which keys were written. It costs a second copy of the records, and 0.15 s of a worker for each release to all |

Successive snapshots share every site that has not changed. An app used to hold pointers to its pairs, which would have meant copying 100 maps of 2,000 for each snapshot; it now holds names. Pebble's snapshot is taken for each batch of questions and released after it, so an idle reader pins nothing.

Forecasts still need the planner. A question visits the loop for them, 128 at a time. The first version visited once for each call, which under load would wait a whole round of the loop 2,000 times; so the setback became a pure function of the plan, and an answer with few targets is still worded on the loop, behind no reader.

The digest that replicas compare decodes every record, and went to a worker too. It had been the longest turn after each start, unnoticed.

**What went wrong.** A tester found both within minutes.
- The watch's question cleared a map that the loop filled. On the loop that had been atomic. Off it, up to 98 of 600 rows stayed stale, and the map could have ended the process.
- A mark was an epoch and an index. When two replicas return with an old and an empty disk, the log goes back and uses its indexes again, so a resumed watch kept a lost generation. The term would have helped only until a term is reused too. A mark now names the hash of the last entry that wrote.

## A cost that follows what changed
`go test ./internal/ground/ledger -run none -bench WideLedger` has one leader decide and apply, with 100 apps on each of 2,000 sites. A rollout is one deploy and a report from every site.

The first row is elapsed time. The others are the deciding thread's processor time, each with one change taken out.

| ms | Rollout | In three waves | Deploy to all | Rollback of all |
|---|--:|--:|--:|--:|
| Before | 4,392 | 12,104 | 506 | 4,133 |
| Now | 1,267 | 1,465 | 148 | 207 |
| Without pairs at rest | 3,711 | 3,837 | 133 | 187 |
| Without counted waves | 1,468 | 6,375 | 131 | 165 |
| Without decoded generations | 2,093 | 2,512 | 146 | 590 |
| Without an app's releases kept | 1,210 | 1,365 | 131 | 2,349 |

A rollout in waves told the rest of the ground of 1,166,000 changes, and logged 32 MB. It now tells of 7,900, and logs 9 MB.

- **Pairs at rest.** A report has all of a site's apps. The rules encoded each pair twice to see whether it had changed. Now a pair is passed over if it waits for nothing and its status and releases are as in the last report. Any other difference in the report walks them all, so a new field is safe until it is listed. A drawn test forces the walk beside the shortcut, and compares every record.
- **Counted waves.** Each cluster's result is kept, and looked at again only when one of its keys is written. The counts are in memory and not in the log, so they change no format, and serve beside release 2.0 too.
- **Decoded generations** are kept in memory. The design asked for targets stored apart. That needs a new format, and would still decode 2,000 names to find one wave. The cache does neither, and also covers the specs of a deploy with secrets.
- **An app's releases** were sorted afresh for each target of a rollback, which nobody had listed as a wall.

**Reports still log their whole record,** about 2.5 kB with 100 apps. The design asked for differences. They are packed already, so a release to all logs 5 MB for each round of reports, and a difference would save only those bytes, since each replica would still rebuild and store the record. It also needs the same bytes under it on every replica, and records from before the level was raised are not: a whole write mends a replica that differs, where a difference would stop it. We left it.

## Slices, lanes and overload
The planner, the depot and the outbox follow the ledger one site at a time, 256 pairs to a turn. A change that fits in one slice goes first, so a rollback passes a release to all. A site is never split, since a shipment made from some of its demands would recall the other patches. For the same reason a replica that has just started does not transmit until the planner knows every site.

Every replica keeps the list of pairs with intents to send, so a new leader reads 2,000 sites and the open pairs, urgent first, and not 200,000 pairs. A change of the plan alone touches no site.

The leader has three lanes, and a batch comes from one. Reports get at least every ninth.

`go test ./internal/ground -run none -bench TurnsOfAWide` counts processor time for each turn, with no links:

| ms | Longest turn | All three loops | Their workers |
|---|--:|--:|--:|
| A release to all, until it is posted | 97 | 501 | 493 |
| A report from every site | 30 | 1,968 | 557 |
| A release in waves, and its reports | 112 | 2,980 | 1,359 |
| A rollback of all | 168 | 588 | 916 |
| A change of the fleet | 40 | 7,988 | 0 |
| A new leader | 168 | 348 | 0 |
| A restart, after the ledger is loaded | 38 | 2,561 | 2,110 |

Earlier runs gave the first row 127 and 149 ms. Loading the ledger is one turn of 1.4 to 1.9 s, before the replica serves. We did not find which turn of a new leader is the long one.

**A release to all is still decided in one turn.** The trial changes the live ledger, so nothing may run between its start and its end. Deciding on a snapshot would keep every other command waiting as long, for they must follow it in the log. Drafting ahead in a worker, and checking each site on the loop, would save half the turn, at the price of a second path through the rules. We cut constants instead: the quota from one cached sum for each pair, and no decoding to take back a submission.

Past 256 routine submissions under way, a replica answers `unavailable`. A queue without a bound only moves the wait to the client, which then repeats the request.

## The collector
In the stand-in, collecting garbage took 30 to 37% of the leader's processor time. The likely cause is the depot's limit on garbage, 15% of a large heap, which was meant for a manifest of a million files; the ledger now made the heap large for good. The allowance now grows by 3 kB for each pair and 256 kB for each cluster. The machine was too busy to time that by itself.

## Alerts
A look reads only the sites that have changed, and the few pairs whose alerts can change with time alone: those that may be halted, have a staged removal, or failed in the last 15 minutes. We had planned a deadline for each site. Silences and routes proved so cheap, once a search kept to the links that lead to its destination, that they are simply found again. A drawn test compares the kept alerts with a fresh search, and at once caught a staged removal that came due unnoticed.

Twenty clusters with one alert are listed as one. Each is still noted, since views date alerts by that. The first version posted a merged alert again only when it had doubled, so 400 more sites could fail unheard, and it merged lost data, of which each case needs its own decision. Now news is held for at most a minute and posted with the clusters' names.

| Case | Before, from the design | Now |
|---|--:|--:|
| Longest wait on an idle ground, 1,000 sites behind one relay | 1,600 ms | 10 ms |
| Alerts of 250 sites, with 6,000 and with 498,000 contacts | the ground was lost | 8 and 6 ms |
| One app's status on 1,000 sites, plain and in two waves | | 27 and 22 ms |

## Distant replicas
With 80 ms between replicas, a small deploy through a follower took 32 round trips. A trace showed that 20 were read barriers: two for each, since the leader proved its lead to a majority before it answered.

| Change | Round trips | Measured |
|---|--:|--:|
| Before | 32 | 2.59 s |
| A follower and its leader are a majority, so the leader answers at once | 21 | |
| A request's authentication is its barrier | 18 | |
| A copy asks the replica that sent for it, and a client probes once | 14 | 1.21 s |
| A small manifest goes with that request | 13 | 1.10 s |

The middle rows are counted from the trace, and were not timed alone.

## The whole ground
`lodestar lab ground --sites 400 --apps 25 --repeats 2`, with the stand-in and all three replicas on four cores that other work shared, at a load of 100 to 200. Every answer was right.

| | Two runs |
|---|--:|
| An urgent rollback during a release to all, on the wire | 7 and 161 ms |
| The same, in waves | 8 and 314 ms |
| The same, as the leader is killed | 0.8 and 1.4 s |
| A release to all, until shown | 4.5 and 14.6 s |
| A restart, until ready | 0.7 s |
| Idle: all three replicas; the slowest health check | 2% of a core; 6 ms |

Four tries at 2,000 sites on those cores were stopped before they had installed the apps. In the last, most long turns were quotes for a release to all, and the signing of notices. The loop's time went first to signing and verifying, and less than a sixth of it to the ledger.
