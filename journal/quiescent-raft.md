# Raft without ticks

**Problem.** The simulator has to play 60 hours of 41 groups in about a minute. An earlier measurement ran 41 ticking groups for
10 virtual minutes in 1.2 s, which comes to 7 minutes for the 60 hours with nothing else running. Slower ticks would slow failover.

| Option | Idle cost | Failover after a kill | Verdict |
|---|---|---|---|
| Stock ticks | 7 minutes a run (extrapolated) | an election timeout | Too slow. Its timeouts also come from a global random source |
| Tick only while there is work | none | a timeout, once someone asks | Not built: an idle group would not notice a dead leader, and the leader is who transmits |
| Never tick a follower; elect on the LAN's Down | 0 events in 24 h, asserted after each test | median 46 ms, worst 51 ms (simulated, 100 seeds) | Chosen |

With `CheckQuorum` on and no ticks, a follower's lease on its leader never runs out, so it ignores candidates until `ForgetLeader`.
A restarted or half-connected replica therefore cannot disturb a working leader. A leader steps down by having its `RawNode` rebuilt.
Replicas stand 30 ms apart by index, which accounts for most of the 46 ms.

Storage is asynchronous, so that a member whose disk is full still answers and reports that it is stalled. A stalled leader steps down
only if both peers are well. Otherwise three slow disks would pass the lead round for ever.

## Wrong guesses
- **"Sessions are reliable, so nothing needs repeating."** 13 of 10,000 random schedules ended with a follower a few commands behind, for
  good. It had every entry and had missed the commit index, which stock Raft repairs with the next heartbeat. The leader now sends one
  more heartbeat 500 ms after its peers last lagged: 0 of 10,000.
- **"After a copy, tell Raft that the snapshot failed and let it probe."** It probes from `Match`, which was below the compacted log,
  so it asked for a copy again, endlessly. The follower now lets Raft answer a snapshot notice that it has already passed.

## One way to copy
Catching up after a start, a laggard's snapshot, the base of a new epoch and a backup are one mechanism. Keys are read 1 MiB at a time,
and a command that changes a key ahead of the cursor first saves its old value. That needs no snapshots from the KV, so the simulator's
disk stays simple. The receiver fills a second key prefix and switches to it in one batch.
