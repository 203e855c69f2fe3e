# Pieces of which there is no word

**Problem.** A sender treated an unanswered piece as under way, and a lost one as new. So a link that always opened two minutes late
lost the same pieces in every window, for good. A cluster that heard but was not heard filled its relay with custody of what it already had,
and got new releases ten days late. Most windows meanwhile ended idle.

Figures are simulated, in minutes, as urgent mean / mean of all over 20 draws.

## Idle time
It now goes to whatever the neighbour most probably lacks, by odds times worth for each byte. The first form is 3d35766.

| | `storm` | `rush` | `day-small` | `ack-loss` |
|---|---|---|---|---|
| Before | 14.5 / 27.3 | 28.9 / 43.5 | 13.1 / 24.2 | 15.3 / 32.4 |
| By priority, then odds; with more intents offered and no wait for the stock | 13.2 / 26.3 | 23.9 / 39.7 | 12.1 / 24.9 | 15.5 / 32.0 |
| By odds and size | 13.3 / 26.4 | 25.0 / 37.9 | 12.2 / 25.1 | 15.5 / 32.2 |

Spare bytes doubled or trebled, and booked bytes stayed within 1%. The odds hardly matter: 0.25 for each further copy in place of 0.6 moved `ack-loss` by 0.2.
One mistake did. A job that should have arrived has no bytes left, so it ranked first, and was repeated six times while 90 MB that the
booking only hoped a crosslink had carried stayed on the ground. Mending that, and hedging such hopes first, took `ack-loss` from 31.6 to 30.6.
Copies between relays that are far from the ground stay forbidden: with them, pieces sent twice rose from 0.33% to 0.45%.

## Dead stretches
Repeats in idle time are not enough, since a link may be full. A piece that two contacts have lost now waits for a moment that differs in each. Four forms failed a test in which only the last three minutes of ten carry anything.

| Form | Why it failed |
|---|---|
| A random moment, leaving room for all the lost bytes | With much lost, the moment never passed the middle of the window |
| Steps of the golden ratio in every contact | A long link retries in every second contact. We suspected that this made a cycle of four, and step only when a piece waits. It was not the cause |
| Send them behind the other work, in place of waiting | When most of the queue had been lost twice, that was the same place each time |
| Repeats a sixth of a window apart, with a little jitter | In the simulator they missed a two-minute stretch for 16 windows. The gap is now drawn for each contact |

Custody also gave up on a piece while the link was still mending it, which threw away the part that had arrived.

## A cluster that is not heard
The sender cannot tell a deaf cluster from a mute one. We considered having the ground recall old pieces, but it would then take them for unsent and send them again.
So the sender presumes delivery, and its stock tells the others. A presumption holds only at the priority at which it was made: an urgent fix
for a cluster that was really deaf is sent with all that it builds on. Presuming at half full lost a `storm` draw eleven urgent pairs, or so we thought. The cause
was in [the search](searching-the-order.md), but the limit stayed at two thirds.

The same rule keeps a silent cluster's pile out of the booking. The rest of that cost was walking each unanswered piece at each booking, a third of the run; they are now summed once.

## Copies of a site
A copy that elects a leader signs with a higher term, and everyone then takes the real site's notices for old. We lift the term in stamps
past what was heard, and store the lift. Epochs are left alone, because receivers act on them. Stamping by the clock was ruled out: any clock may be wrong.
