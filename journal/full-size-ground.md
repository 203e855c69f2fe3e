# The ground at 200,000 rows

## The problem
With 20 apps on each of 2,000 sites, [the stand-in](stand-in.md) ran. With 100, the first install never ended: 53 apps were shown after eleven minutes, and the leader held 8 GB. We had guessed at a cost for each pair that grew with the ledger. That was wrong. The ledger's cost was nearly flat, and two queues were not.

Outside the section on the goals, every figure here is one run of `lodestar lab ground` at full size, on a machine whose load was 50 to 400 on 32 cores. They show causes, not speeds. [The manual's figures](earlier-figures.md#a-ground-with-2000-sites) are from a quiet machine.

## Two queues
A heap profile gave the first cause, which no processor profile had shown. **1.4 of 2.7 GB were decoded reports that waited for the log.** Relays keep only a site's newest report, but the ground queued every one that it was handed. Once it was behind, its receipts were late, so reports kept their old outcomes and shipments their old jobs, and each cost more. It never caught up, since it worked through reports that were minutes out of date. Now 64 are under way, and the rest wait undecoded, one for each slot.

The second showed later in the same run: 37% of the loop went to asking, for each unsigned notice and each of 200 relays, whether that relay could take it. The neighbours that reach a site are now listed once.

## What passes what
A save takes about five trips through the loop. Each trip waited for a slice of every kind of bulk work, and for every datagram that had come.

| Option | Outcome |
|---|---|
| Smaller slices | Not tried. A round still holds one of each kind, and all the datagrams |
| Sign in a worker, and keep the notice later | Not built. Stamps and cutoffs would have to allow for notices in the air |
| `Loop.Each`: fork and join within one turn | Chosen for signing. No state is in the air, and the simulator runs it in order. Signing went from 27% of the loop to 10% |
| `Loop.Spare`: bulk work runs only between the posts and timers | Chosen for agendas, readers' visits, batches of reports and datagrams |

## The steps

| Build | 100 apps installed | A release to all, shown | An urgent rollback during it, saved: median, worst | Leader |
|---|--:|--:|--:|--:|
| Before | Never | | | 8.2 GB |
| One waiting report a site, listed neighbours, `Each`, and `Spare` for agendas and visits | 498 s | 43 s | 344, 2,067 ms | 3.0 GB |
| Three more changes, below; the run also got a larger share of the busy machine | 248 s | 8.4 s | 417, 464 ms | 3.0 GB |
| `Spare` for datagrams and reports, with logbooks now on | 223 s | 6.5 s | 206, 313 ms | 3.4 GB |

A run takes ten minutes, so the changes within a row were not timed apart. Their shares of the profile stand in for that.

- **The 43 s were not the ground's.** It was idle. Status may take 0.2% of a link, which is one report of 2.5 kB in 39 s at 256 kbit/s, and the installs had used up each site's burst. That budget is against what machines do unasked. For 45 s after an intent, the share is now 2%, on quick and free routes only.
- **Forecasts booked a whole region again for each site,** 15% of the loop, since a region of under 300 jobs counted as cheap. With 32 such regions it is not. The bound now shrinks as the fleet grows.
- **Each health check walked every pair of the apps that had changed,** 5% of the loop, to size the disk's reserve. It now does so only if the largest release ever seen would make the disk short.

## A link that died after 100 seconds
Twice a few sites stopped at the 42nd app for good, and the stand-in's processor time doubled. We suspected the new order of the loop, and then a rate that doubled with each release. It was neither. Logbooks had just brought the first bulk traffic to these links. Bulk drains its queue every 100 s, and that divided by the path's base delay, which was zero. The window became NaN, and the pump spun without sending.

The base could be zero in two ways. A receiver can say that it held a datagram for the whole round trip. And the first steady spell began from a zero value, so any path under 20 ms took zero for its base. The emulator's paths are all longer, so no seed could find it. We fixed the first, and the test showed the second.

## The goals, on a quiet machine
This is one run of 70a38e43 at 2,000 sites and 200,000 rows, against issue 36's goals. Pairs are the median and the worst of three. A goal counts as met only if its worst sample meets it. No older build was timed beside it, since 16eeec2 never finishes the install.

| What | Goal | Measured | Verdict |
|---|---|---|---|
| An urgent rollback during a release to all, saved | 250 ms | 89, 361 ms; in waves 144, 167; with consoles 209, 484; with watches 175, 356 | Missed; every median meets it |
| The same, on the wire | 500 ms | 101, 368 ms; in waves 121, 192; with consoles 212, 520; with watches 207, 371 | Met, but missed with 1,000 consoles |
| Saving to a few sites, p99 | 250 ms | Median 43 ms, worst of 58 467 ms | Missed |
| Saving to all sites, p99 | 1 s | 1.01, 1.38 s; at worst 2.1 s with watches, and 3.0 s in the install | Missed |
| A release to all, shown | 10 s | 5.3, 5.4 s; with consoles 6.0, 6.2; in waves 8.5, 10.8; with watches 10.5, 12.9; as the leader dies 11.5, 12.0 | Met alone and with consoles; missed in the other three |
| A plan of 500,000 contacts | 3 s, no election | 4.03 s, no election | Time missed; no election met |
| One changed contact | 2 kB to those concerned | 926 bytes; others got a median of 152, against 78 with no change | Met, but missed by a fleet's first change: 2,317 bytes, and a median of 1,672 to the others |
| The first screen, for 1,000 readers | 200 kB in 1 s | At worst 5.7 kB and 641 ms | Met |
| A rollback after the leader dies | 2 s | 1.83, 2.07 s | Missed; the median meets it |
| Five times the mean rate, with flat memory | Half an hour | In a later run on the busy machine, 3.85 to 3.83 GB | Met |
| A site of one computer | 40 MB, and 1 MB an instance | | Not measured here |
| `armada`, simulated whole | 20 minutes and 16 GB | | Not measured here |
| 3,000 sites | Find the next wall | One run of two phases; all 300,001 rows right | It runs; nothing larger was tried |

We allowed the run nine minutes, which was too little. It was stopped during the third restart, so the logbooks and the last check of every row were not reached. No answer until then was wrong. In both runs the leader changed only as often as it was killed.

At 3,000 sites, half as many rows again made the install 1.75 times as long, and a save to all sites about twice as long (2.3 and 2.5 s). That save looks like the next wall, though we did not profile it. The whole status took 10.1 s for 300,001 rows, where an earlier build took 1.0 s for 40,001.

## What is left
A release to all is still decided in one turn of 100 to 150 ms on the busy machine. A third of that is two scans of the store for each site, to find the releases to keep. During a release the loop is 40% busy: a quarter of that decides reports, and a twelfth verifies signatures.
