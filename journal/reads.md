# Reads on the protocol's own loop

Every read runs on the replica's one loop, after a Raft read barrier. That needs no locks or snapshots and is linearizable by
construction, but one slow read delays all others. The goal is 100 ms at p99, with 300 operators and a month of history.

`TestReadsWithAMonthOfHistory`, on real processes, on a shared machine with a load average of 33 to 45 on 32 cores:

| Version | p50 | p99 | Whole-fleet status, p50 |
|---|---|---|---|
| As first written | 29 ms | 365 ms | 111 ms |
| Clients begin on a random replica; a page of history ends after 400 outcomes; the audit log is indexed by app | 7.8 ms | 210 ms | 103 ms |
| Route searches are remembered, and status visits only the pairs asked for | 3.2 ms | 43 ms | 21 ms |

We blamed the month of history first, and it was the smaller part. The profile showed two thirds of the loop's time in contact
graph searches: up to three for each waiting pair, on every read, with arguments that never change. History itself is a range scan
on keys that sort newest first, so its age costs nothing.

Serving reads off the loop from an immutable copy of the ledger was the next step, and was not needed.

## Failing over
The client could wait for one replica to time out and then try the next. A frozen leader gives no error, so that timeout would have
to be under 3 s, and a submission that copies 4 GB to a second replica takes far longer. So the client leaves the first attempt
running and adds another after 0.7 s, which request ids make safe. At 100 submissions a second the longest wait was 58 ms with the
leader killed and 1.65 s with it frozen, which is about what the LAN takes to notice silence.

## Every console open
`TestReadsWithEveryConsoleOpen` once gave a p99 of 109 to 131 ms, and we feared a regression. It was the machine's load. Run side by side three times, at loads of 30 to 100,
7496711 gave 146, 103 and 145 ms, and today's program 49, 30 and 81. The ground used 39 to 43 s of processor then, and 44 to 49 s now for 2.2 times the reads, since the page also asks for alerts.

## Every call on a tenfold fleet
`TestEveryCallOnATenfoldFleet` times 39 API calls and 39 commands on 200 apps with 2,200 generations, and on ten times both. These are medians of seven, in ms, at a load of 30.
The other 31 calls took under 1.5 times as long, and each under 20 ms.

| Call | Small | Tenfold | Why |
|---|---|---|---|
| Whole status | 9.5 | 87 | Ten times the rows |
| Backup | 35 | 259 | Ten times the bytes |
| An audit search with no match | 8.0 | 60 | It reads the log, a short turn at a time |
| Replicas | 3.6 | 18 | Each replica looks for every release |
| Clusters, alerts, queue | 2.4 to 2.8 | 5.8 to 6.9 | They sum over every pair |
| Status of one cluster | 2.5 | 4.2 | Ten times the rows |

A command adds 20 to 40 ms for starting, and the test sees its end only to 20 ms. Only `status` (41 and 203 ms) and `history` (43 and 187 ms), which print everything, stood out.
We changed `replicas` to sort only what is lacking (26 ms before, in a run at a higher load), and the pairs' shares of a quota to be remembered, which made no difference that we could measure.

The worst gap was found by reading, since this fleet has no such state: while a cluster was offered a new epoch, each of its reports had the ground search every app's whole history
for a purge. The search is now remembered. Not timed: `init`, `restore`, `import`, `login`, `site`, the nodes and the lab, vouching, downloads, watches, and changes to single sign-on.
