# What to send when

**Problem.** With patches and erasure coding in place, first come first served still left a mean lateness of 67 minutes on `deep-ops`.
The lab's report put nearly all of it in queues for the trunk and the last hop.

All figures are simulated, in minutes. Each row changes one thing. A p99 moves in jumps of a whole gap between windows, so four seeds
misled us more than once; the later rounds use 13.

## Booking against ranked push
Ranked push, with custody kept, is commit 152842e. It weighs a job by its size and by how soon the neighbour can deliver it. Booking
(021729f) gives each job the soonest room on contacts and relays. Cells are urgent p99 / routine p99 / mean of all, averaged over seeds.

| | `day-small`, 13 seeds | `ack-loss`, 13 seeds | `deep-ops`, 2 seeds | `relay-full`, 1 seed |
|---|---|---|---|---|
| Booking with spare copies | 169 / 403 / 30.2 | 193 / 378 / 42.6 | 148 / 523 / 28.6 | 12 / 345 / 39.4 |
| Ranked push | 189 / 437 / 34.9 | 253 / 473 / 60.5 | 269 / 533 / 37.6 | 12 / 357 / 51.9 |
| Booking, no spare copies | 199 / 414 / 33.5 | 233 / 379 / 44.6 | 174 / 524 / 29.1 | 12 / 234 / 37.7 |
| Booking, bytes not divided by waiting intents | 205 / 373 / 31.9 | 193 / 379 / 44.8 | 171 / 450 / 30.7 | 12 / 235 / 36.6 |
| Booking, first come first served (4, 4, 2 and 1 seeds) | 158 / 439 / 49.2 | 142 / 362 / 66.6 | 383 / 574 / 67.3 | 14 / 348 / 52.1 |

We expected the two to be within 2%, as in the model. Push lost by 16 to 42%. Our guess at the cause is that a relay which may not evict
makes every early push permanent, and that push ignores how much a window holds. It was also tuned less than booking. Booking gives the
forecasts as well, so it stays.

## What else was kept
- **Large bulk waits for the last trunk contact that is still in time.** On `relay-full` the routine p99 went from 345 to 17, and the mean from 39.4 to 30.4. Elsewhere it changed nothing. Doing the same for routine work took `ack-loss` from 45.5 to 50.7.
- **No spare copy from relay to relay when the receiver is far from the ground.** The ground, 22 minutes away, sent the same pieces again. Duplicates fell from 0.40% to 0.10% over four seeds, with the same lateness.
- **Ageing**, at 12 hours to a factor of e. It gains nothing (30.2 against 30.5 with none), and is there so that nothing starves.

## What was tried and dropped
Means on `day-small` and `ack-loss`, 13 seeds each, before and after.

| Idea | `day-small` | `ack-loss` |
|---|---|---|
| Order a trunk contact by deadline, so that cut-through traffic goes first | 30.1, 30.2 | 42.7, 42.6 |
| On the last hop, first the jobs that this relay can finish | 30.2, 30.2 | 42.7, 42.6 |
| The same, counting what fits in the window | 24.2, 23.9 | 40.6, 40.5 |
| Book again with the jobs that span two windows last, and keep the better | 24.2, 24.7 | 40.6, 42.2 |
| Age from the floor, at 2 hours | 30.2, 31.7 | 42.6, 43.1 |
| Repeat pieces as a guess within the same contact (4 seeds) | 29.4, 31.9 | 45.5, 45.5, and 28% more bytes |

The first looked certain from one trace, and did nothing. The rows from 24.2 came after the link's goodput rose by two points, which
gained more than any of them.

Two more, on 19 seeds of each, where the unchanged code gives 23.1 and 39.5:

| Idea | `day-small` | `ack-loss` |
|---|---|---|
| Rank by bytes not yet at a relay, shared among the clusters that want them, with a weight of 0.5; of 0.8 | 23.2; 23.6 | 41.4; 41.2 |
| The same at 0.5, not shared | 23.1 | 41.4 |
| Reach a relay by a later, direct contact if that still meets the contact onward | 23.6 | 38.3 |

The last came from a trace in which 68 MB of urgent work filled a thin crosslink, for a window that the next trunk contact would also have met,
and a dozen small routine pairs missed theirs. On two seeds of `deep-ops` it gave 31.9 against 31.9, and 28.0 against 28.5. It was not kept.

## Teams
Fair shares between teams first scored each job by its team's bytes still waiting. That has no memory: each small job that a team
finished brought its next one to the front, and a test's lone 20 MB job missed the window behind thirty of 5 MB. A team now also pays
for what it was sent in about the last hour. No scenario names teams, so its cost in lateness is not measured.

## What we took for the limit
We blamed capacity. In `day-small`, one 58 MB Mars trunk contact had about 53 MB of routine work waiting, and whatever missed it was seven hours late.
Raising every rate by 8% took the routine p99 from 455 to 265. But the simulator's patches of images were too large ([simulator.md](simulator.md)), and
with real sizes it is 265 at the planned rates. Two rows above also failed only because the link undid them: see [yielding.md](yielding.md), which
takes the story on, and changes the first rule above to hold only when relays are short of storage.

The worst pairs of `chaos` were 685 minutes late with no bug behind them. Their only relay is wiped with their pieces in custody. Its first
stock leaves as the next trunk window opens, and reaches the ground 22 minutes later, with two minutes of that window left.
