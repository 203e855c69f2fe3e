# Reading at scale

Every console asked for the whole status, and again every 30 s: 80 MB at 2,000 sites, on the ground's loop. `status` printed 200,000 lines. The goal was a first screen of 200 kB in 1 s for 1,000 readers. The machine was busy throughout (load 40 to 90 on 32 cores), and each figure is one run, or the mean of three in a benchmark.

## Where summaries come from
| Option | Verdict |
|---|---|
| Count the rows for each reader | A whole status of 200,000 rows takes 3.0 s, with its JSON |
| Counters in the ledger | A state depends on time and on relays, and a token may see any cut of apps and clusters. Not built |
| A few bytes for each row, and rows built from the reader's view | A reader's view can be behind the copy, or show a state that the copy skipped (pause, then resume). A watch would then keep that row for good. Not built |
| A whole copy of each row | About 100 MB a replica, by estimate. Not built |
| **A copy in which an app's equal rows share one record** | 18 MB. Without its cluster, its ETA and its report's time, an app has a handful of different rows on 2,000 sites. A reader of all sites adds up those, and never visits a row |

I first planned to feed the copy in slices on the loop. The ledger's snapshots, with their list of changes, made that needless: each read brings the board up to its own view, so it is linearizable with no further rule.

`go test ./internal/ground/board -run none -bench Wide`, with 200,000 rows of which 2,000 are open:

| Work | Time | Answer |
|---|--:|--:|
| The whole status, worked out afresh | 3.0 s | 107 MB |
| A summary, for an admin | 0.2 to 0.4 ms | 369 B |
| The same, for a viewer of 10 apps; 10 sites; 1,000 sites | 0.2; 1.6; 4.5 ms | |
| A page of apps; of clusters; of rows | 0.2 to 2; 8; 9 ms | 7; 20; 31 kB |
| A watch of one app: first update; a quiet one | 14 ms; 47 µs | 1.25 MB; 54 B |
| Building the board, once after a start | 2.7 s | |

| The board follows | At first | Now | What changed |
|---|--:|--:|---|
| A second of time | 312 ms | 37 ms | It counted each cluster's pairs and quota, which only a page of clusters shows |
| A quiet report from every site | 316 ms | 56 ms | The same |
| A release to all | 303 ms | 80 ms | The same |
| A new plan | A whole build | 45 ms | A site whose record is the same pointer is not read again |

## Watches
- Release 2.0 promised a whole event every 30 s, and a client may take its ages from that. A watch of up to 1,000 rows still gets it. Larger ones wait longer in proportion, which is in the changelog. In `quiet-watch-is-quiet`, a status of 7.5 MB is followed by 0.0 MB in 70 s.
- A report moves the time of all 100 rows of its site. With a cursor, that is one entry of `heard`. The cursor goes in a header, since a ground of 2.0 refuses an unknown query key.
- On another replica, a watch gets what the ledger lists since its mark, and every open row, since forecasts differ by replica. A cursor made of hashes of buckets would need no history, but a few changes dirty every bucket.
- I first sent an ETA only if it had moved by a hundredth of the wait. A console test showed that this hides a promotion's 10 s. It now holds only while over 2,000 rows are open.

## The check
In drawn seeds, four readers with different grants keep a copy by a watch that moves from replica to replica. That copy, their pages and their summaries must equal the status. With the rereading of open rows taken out, 6 of 8 seeds failed. It found one real bug, in seed 114: after two disks were lost, the log reused its indexes, and a cursor from the lost history was accepted. The ledger's mark now names its entry too.

## Commands
A list of over 100 lines is cut to its totals and 20. I considered cutting only on a terminal, but a pipeline's log is read by people too. What was left out is said on standard error, so that `status | grep` cannot hide it.

## On a real ground
`lab ground`, with the three replicas, every site and all 1,000 readers on four shared cores. The readers begin in one instant, each with a new TLS connection.

| 400 sites, 10,400 rows | Median | Worst |
|---|--:|--:|
| The first screen | 1.34 s | 1.43 s |
| A later screen, during a release to all | 88 ms | 614 ms |
| The first rows of a watch of one app | 2.8 s | 4.1 s |

Chromium alone loaded the first screen in 0.4 to 0.5 s and 97 kB, of which 96 are the console's own files. The commands that list took 40 to 110 ms.

With 2,000 sites and 3 apps, the first screen took 1.41 s at the median and 1.63 s at worst. So the goal of 1 s was missed on four cores, where it was set for 24. The time hardly follows the fleet's size; I did not profile it, and suspect the 1,000 handshakes. During that run's release to all, a later screen took 333 ms at the median and 17 s at worst, across a change of leader.

A run with 2,000 sites and 100 apps did not get past its first ten installs in seven minutes: booking held the loops. Reads then took 2 to 25 s, since authentication, the barrier and forecasts still visit the loop. The first screen was 92 kB there.
