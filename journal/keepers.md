# Order rests on keepers, not on the log

## The problem
At 7496711 a cluster's order rested on its controllers' log, and each way of losing that log had its own repair, added when a drawn seed failed
([lost-logs-and-hooks.md](lost-logs-and-hooks.md)). Directed runs on real processes still broke the promises: a hook ran twice after one old and one empty disk,
and an older generation started after a power cut with every disk intact. `remove --purge` was dropped 42 times in 493 with no fault at all.
One dead controller and one restart stopped a cluster until the ground answered.

The common cause was that nothing said *who must be heard* before a start. Each repair believed whoever happened to be in reach.

## The rule
Each app has a value that only grows, and one function of it, `May`, says what may start. Of n keepers, W = (n+3)/2 must store a record.
A look is complete when `silent + max(empty, min(unsure, L)) < W`, where a node is unsure from each start until it has caught up, and L is 2 or 3.
So no record can lie wholly on keepers that are silent or may have forgotten it. The rule was searched exhaustively in a small model before it was built.

## Options
| Option | Verdict |
|---|---|
| More special cases | Several of the earlier repairs had each needed a further one |
| Quorums that trust a restarted disk | They fail 151 of the 300 drawn runs of `go test ./internal/cluster/keeper -seeds 150`, and 75 if one disk is doubted in place of two |
| Every machine is a keeper | 200 syncs a record, and a quorum of 102 that a few racks can deny. Nine keepers bear three lost disks |
| Five Raft voters | Not built. A replica must read all its peers after a start, since it cannot tell its disk from an old one. After a power cut five must then all be up, where three were too many. Relaxing that gives the rule above, but inside Raft, and with whole logs and quotas on five disks |
| The acting machine asks the keepers | The first design. Agents only dial out, so a controller would forward each message. It may as well ask, which also serves agents of 7496711 unchanged. The agent's nonce and its 2 s lease keep the answer fresh |
| Drop the log, and keep only the value | Tempting. But 7496711 must be able to take over the same disks, the store-and-forward node needs one transmitter, and waiting intents are too large for nine disks |

The keepers record a decision *before* the log takes it. The log can then only be behind, and one function, `learn`, levels it. That runs after any leader's
death between the two writes, and not only after a lost disk, so it is no rare path. It also means that a report can show nothing unrecorded.

A log that has gone back must not reuse report numbers. Numbering each leader through the keepers would have been simpler, but a controller of 7496711 reports its Raft epoch,
and would have been ignored. So the keepers hold the furthest position that any report bore, and a leader that is short of it begins a new epoch.

## What went
| Gone | In its place |
|---|---|
| Relearning from machines: `adopt`, the forgotten good version | `learn` |
| Witnesses | Keepers |
| Caretakers, their unanimity, and their settling time | Any controller answers from the value |
| The rules for restarts: `past`, `allows`, the pioneer | `May` |
| A highest generation seen, as an obstacle and in status | `May` |
| The leader's Raft barrier before a permit | The asking |
| Discounting a revived epoch | One comparison with the recorded position |
| The ground's epoch after every lost log | A new epoch with no round trip |
| Homes and outcomes remembered by slots | The value |
| A purge that is remembered by the agent | A tag beside the data |

Floors and pleas stay, but only for the ground's declaration, when the assumption has been broken. Permits stay as the name of the answer.
Which waiting generation begins next is policy, and stays in `next.go`. `OrderedBy`, and the barrier, stay only for sites that still run 7496711.
New are the value, the roster, the asking, and the voters.

## What it cost
In the simulator, at 723129c and its parent:

| | Before | After |
|---|---|---|
| `day-small`: p99 and mean lateness, minutes | 274.4, 15.1 | 274.4, 15.1 |
| `chaos`, seeds 1 to 8: mean lateness, minutes | 54.0 | 54.9 |
| Bytes that a cluster sends, per machine and day | 1,901 | 1,926 |

On seed 1 alone `chaos` seemed to lose 80 minutes at p99. The pairs were late on their last hop, and other seeds differ as much with either build.

The real cost is availability. Three silent keepers of six stop new rollouts, and two stop everything after a power cut. With `onUnknown: continue`, a generation now waits for a silent hook's machine,
since its hook may be running. The checker had to be taught the first: it counts the quorums from the faults by itself. Of the first 300 seeds played, one needed that.

## Wrong guesses
- *A roster of four with one dead is as good as a roster of three.* Both need the same three to answer. But after a power cut the four count one silent and two unsure, which is not below three. So the dead one must go.
- *A leader that has taken office can always look.* A site that was wiped and upgraded again led on its log while an old controller was in reach, and then had three empty keepers. It never pleaded, since only the leaderless did.
- *Nothing needs healing while a hook runs.* A hook can now stay open for hours. In seed 62 both replicas were lost meanwhile, so the last good release is healed.
- *A controller that cannot record may use the ground's answer.* In seed 2002893 one was cut off from the other two, and judged by a roster that they had since replaced. It declared a floor over a sound cluster. It now asks those in reach first.
- *The first roster can simply be declared.* In 1 of 18 real runs the lab stopped its nodes between the storing of that roster and their learning that they were whole. All four were then empty keepers, and waited for the ground.
  No drawn seed strikes so early. The nodes now store that they are whole first, and the first roster is an ordinary change.
- *Random faults test a quorum.* With trusted restarts, only 2 of 1,000 random runs failed, because a record nearly always reaches every keeper. The test now places each record on a bare quorum, and then attacks its holders.
- *A claim can be the agent's nonce.* Every lapsed lease would then have left a hook `unknown` that never ran. A claim is bound to one incarnation of one agent, which can decline it.
- *The purge's tag belongs in the data directory's name.* 7496711 would delete only the link to it, and keep the data. The tag is a link beside the data.
- *A controller in reach will report.* In seed 40012245 a standby's disk filled as it took a place, so it never started its replica. The other two waited for it to stop its log, and had no leader for 20 minutes.
  A new epoch now waits only for peers that have reported. To the rest it is as if their sessions had begun later. They had a leader after 18 s.
- *One more sync before an answer costs nothing.* A keeper that was asked during a sync began another. In seeds 50048672 and 50058290 syncs took 4 and 6 s, and the askings came faster, so the disk never rested and counted as stalled.
  The quorum needed it, and the cluster had no leader for 83 and 36 minutes. An answer now waits only for the syncs under way. Left: of two live controllers, one with 6 s syncs, each new epoch is overtaken by the next until the third returns.
- *A founder whose disk stalls should always step aside.* In seed 60001443 its syncs took 1 s, and its own waited behind its keeper's, so every founding passed the 1.5 s limit and was given up. It held the best log, so the other two could not go on.
  There was no leader for 116 minutes. A disk whose last stall ended within 10 s now gets 10 s more. They had a leader after 6 minutes, when a standby took the third place. Two controllers alone, one of them slow, can still go without one: they found the epoch, but each election is followed by another within 2 s.
