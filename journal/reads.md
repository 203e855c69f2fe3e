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
