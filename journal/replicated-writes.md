# The leader decides, and the log holds its writes

## The problem
Each replica applied every command. Replicas upgrade in turn, so a changed rule had to keep its old form beside it, or they would differ in silence. Seven such changes came within an hour of level 3's opening.

## Options
| Option | Why not, or what it costs |
|---|---|
| Each replica applies, and copies the leader if its hash differs | It may already have answered its client otherwise. Not built |
| The leader keeps a second ledger, which runs ahead of the commit | Twice the memory, and a full load at each election. It needs a hook in Raft's append. Not built |
| Whichever replica is asked decides, under a revision | A follower loses every race against the leader's stream of reports. Not built |
| The leader tries a batch on its one ledger, takes it back, and logs the writes | Chosen |

Taking a batch back and taking it in are one function: read the touched records again. So no rule changed, and every ledger test now goes that way.
A follower's command reaches the leader through the log, where its index names it. That needed no new message, and a command that was logged just before the raise is handled alike.
A decision counts only on the ledger that it was made from. One that passes 1 MiB goes in parts, since a deploy to 2,000 clusters could pass the log's 8 MiB.

## Measured
Three real replicas and the clients on four cores of a busy machine. Rollbacks for one cluster that never answers, sent to each replica in turn. Old and new ran alternately.

| | Before | After |
|---|---|---|
| One client, median ms | 5.2, 4.9, 4.3 | 7.1, 6.2, 6.9 |
| One client, p99 ms | 10.8, 9.0, 9.5 | 12.7, 9.6, 14.1 |
| 30 clients, saves a second | 193, 177, 218 | 334, 396, 343 |
| 30 clients, p99 ms | 405, 373, 298 | 180, 157, 198 |
| 100 drawn seeds, core-seconds, once | 49.5 | 54.0 |

A lone command on a follower pays a second commit. We expected load to cost too. It gained, we think because the planner now runs once for a batch; that was not profiled.

## What is left
Below level 3 the old way stands, with `rules`. A vouching is still worked out by each replica, so its writes may change only with the format. So may the records' layout: a leader drops the fields that it does not know.
