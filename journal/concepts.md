# What recovery and upgrade are made of

The aim was fewer concepts than at 7496711. A concept here is a rule or a stored thing that a reader must know to say whether a start is safe. One that was only renamed is in neither list:
the caretaker is now a leaderless controller, the plea an epoch request, and an open hook a claim.

## Gone

| | At 7496711 | In its place |
|---|---|---|
| 1 | Relearning the settled generation from machines' slots | The value |
| 2 | The forgotten good version, from slots or the floor | The value |
| 3 | Homes and outcomes remembered by slots | The value |
| 4 | Witnesses | Keepers |
| 5 | The caretakers' unanimity | The asking |
| 6 | An agent's wait for the set of caretakers to settle | The asking |
| 7 | `past`, and its rules for what may restart under which number | `May` |
| 8 | The pioneer, which tried the newest version for the others | `May` |
| 9 | The highest generation seen on a machine, as an obstacle and in status | `May` |
| 10 | The leader's Raft barrier before a permit | The asking |
| 11 | Discounting a revived epoch | The recorded position |
| 12 | The ground's epoch after every lost log | The recorded position |
| 13 | A purge as an order that the agent remembers | The data's tag |
| 14 | Relays' and the ground's own rules for which upgrade begins | The controller's `record` |
| 15 | Their own rules for how one settles and turns back | The controller's `record` |

## New, for the same job

| | Now |
|---|---|
| 1 | The value, and its merge |
| 2 | `May` |
| 3 | The roster of keepers, and its change |
| 4 | The asking, with its two quorums |
| 5 | How far a node trusts its disk: empty, unsure or sure |
| 6 | The log's position, recorded by the keepers |
| 7 | The data's tag |
| 8 | The ground's declaration of a roster, which the epoch's answer now carries |

## New, for what 7496711 could not do

| | Now |
|---|---|
| 9 | Standbys, and the voters' places |
| 10 | The crew's override |
| 11 | Each intent names the last purge |
| 12 | A relay's question to the ground after each start |
| 13 | A ledger that notices from reports that it went back |
| 14 | An agent's note of where its data was last used |

So 15 went and 14 came; for the same job, 8. The count is ours, and a finer or coarser split would move both sides. The code has grown.

## What could not go
- While a site still runs 7496711, the log stands in for the keepers (`firstlevel.go`), with the barrier, and an epoch request needs a second controller. Rows 10 and 12 are gone only from the ordinary path.
- After an override, a machine's generation still raises the floor (`heedMachines`). It is what is left of row 9.
- A slot says which generation ordered its version. A machine that is no keeper needs that to restart unasked, and the return to a half-proven first release reads it.
- A first release that some replicas have proven becomes the last good one when it is displaced. That resembles row 2, but it is a policy of rollouts, and is recorded like any verdict.
