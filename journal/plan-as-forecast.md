# Links that do not follow their plan

At `7496711` a link sent in the planned windows, at the planned rate. On `drift`, where windows move by up to 30% of their length and rates are 0.35 to 2.8 times the plan's,
the mean was 90 minutes late and the urgent mean 57 (40 draws). Figures here are simulated, in minutes, as urgent mean / mean over 20 to 40 other draws.
Two builds that should be equal differ by about 0.8 in the mean, so smaller differences say nothing.

| Step | `drift` |
|---|---|
| Trust the plan | 53.5 / 75.5 |
| Probe, use what answers, and gauge the rate (`b1db707`) | 16.0 / 28.2 |
| With custody's hedges, on 40 draws | 11.8 / 26.9 |
| And book on the surveyed rate | 10.9 / 27.3 |
| The same build, told the true contacts | 7.6 / 21.6 |

## The rate

Loss cannot be the signal, since weather takes up to a third of a link. A cycle that drains the radio now and then, as BBR's does, would cost 3% on every link whose plan is right.
So the plan is believed until two readings fall short by more than fades explain, and a slowing that cures nothing is taken for weather and undone.

The receiver subtracts between two gauges itself. A lost acknowledgement or a change of its leader then spoils nothing, and readings ride on acknowledgements that go anyway:
the link's share of `status-flood`'s bytes went from 192 to 195 a machine a day.

Our first test for weather asked whether the yield after slowing was "about the same". One fade of 50 datagrams passed it, and the sender then stayed at 4.2 times a slow link's rate.
Now weather also takes two readings, and is doubted again after each failed trial. In a 20-minute window from a cold start, with 1% loss:

| Real rate over planned | 0.1 | 0.35 | 0.7 | 1 | 1.4 | 2.8 | 8 |
|---|---|---|---|---|---|---|---|
| Delivered, of what the link could (headers leave 0.961) | 0.94 | 0.95 | 0.96 | 0.96 | 0.94 | 0.92 | 0.90 |
| Sent, of the same | 1.48 | 1.11 | 1.04 | 1.00 | 0.99 | 0.97 | 0.94 |

At 25% loss the gauges are lost too, and a link that is 8 times faster delivers only 0.45.

## Silence in a planned window

`b1db707` closed a planned window after four unanswered polls, and gave its bundles back. That loses the rest of a window whose way back has failed. It gained nothing, so `38fba7c` keeps sending.

| After four polls | `drift` | `storm` |
|---|---|---|
| Close, and give back | 13.5 / 27.8 | 12.6 / 25.0 |
| Stay open, and give back | 12.1 / 27.5 | 12.8 / 25.7 |
| Stay open (kept) | 12.1 / 28.1 | 12.1 / 25.0 |

## What did not help

We expected booking on the survey to matter. It does not: a sender fills any open link with its best work, and hedges cover the rest. Scaling by the share of contacts kept,
moving windows by their usual lateness, and booking at 80% all gave 27.2 or 27.3. Rate and reliability stay, since forecasts are made from the same bookings.

Against 26.9 on 30 draws: staying open across the planned end gave 27.4, acknowledging loss within 5 s 27.2, and probing every 6 to 45 s 27.2.
Mixtures of these, some with a start at 125% of the surveyed rate, gave 25.5 to 26.3. We took the 25.5 for a gain from faster probes, until probes alone showed none. None was kept.
Nearly all the pieces that arrive a window late were sent after a window had ended early, with no later one to the same neighbour missed.

## Links that are mostly dead

With 10 s alive in 20, or 1 s in 10, no block arrives whole, and gaps that long are not counted as loss. A 30 MB release never crossed such a long link.

- Doubling each failed repeat (`38fba7c`) delivered in the link's own test, but not under custody, whose spare copies each started afresh and never completed.
- Sizing every pass for the measured share of time alive (`af71f3b`) delivered in one to five windows a hop.
- It then stalled with 8 of 40 pieces: each repeat began at a window's start with the same symbol, so the same symbols met the same dead seconds. Repeats now start at a random symbol.

A small release on a short link that is alive 5 s in 60 still takes up to 12 windows over two hops. Each answer arrives at the same place after a dropout, and only a random pause breaks that step.

## Windows of seconds

With 45 s windows two minutes apart, interleaving 32 blocks made every release finish at the window's end. A block that is lost there costs two minutes and not six hours.
Median / worst seconds for 15 releases over two hops of 33 s, where ION 4.1.3 took 131 / 368 with no loss:

| Interleaving; blocks lost | No loss | 5% loss |
|---|---|---|
| The whole window; 1 in 100,000 | 148 / 378 | 148 / 385 |
| A quarter of it; 1 in 100,000 | 138 / 393 | 138 / 483 |
| A quarter; 1 in 100 (kept) | 136 / 376 | 136 / 383 |
| A quarter; 1 in 10 | 134 / 371 | 247 / 389 |

## Showing an outcome at once

A cluster sent at most one report in 45 s. Saving up eight showed outcomes at once, and took `status-flood` from 209 to 231 bytes a machine a day.
Half of the rise was reports that said only that a release was built. Those now wait for the outcome, which gives 220.
