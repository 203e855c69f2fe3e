# Asking for contact time

## The problem
Most lateness is a release that misses the end of a window, and waits hours for the next. No order of sending cures that. A model lengthened by 15 minutes every window on the route of a late forecast, and took `day-small` to 0.43 of its mean for 11% more contact time. Lengthening all windows alike by 6% gave only 0.95.

## The design
`dtn/wanted` books a copy of each region twice: on the plan, and as if every window that may still be asked for were longer by the most that a provider grants. A release that arrives 20 minutes sooner in the second booking needs the time by which its links ran over, until its last byte. So routes, shared patches, relays' storage, paid links and measured rates are all counted by the scheduler's own code.

| Option | Verdict |
|---|---|
| Lengthen the quickest route of each late forecast, as the model did | It asks whether or not the minutes would do, cannot rank, and misses a backlog that a failed pass leaves |
| One booking for each candidate window | A trunk and a last hop often gain only together, and the cost grows with the windows |
| Two bookings | Chosen. A request's saving is that of the releases which need it, and holds only if their other requests are granted too |

Patches that are being made, or are put off for an absent site, are in no booking. The planner guesses their bytes, and they join both bookings as extra jobs.

`--merge` replaces a file's links over all the time that it spans. A file of only the lengthened passes would so have cancelled those between them, and a row that a provider refused could not simply be deleted. Hence the mark `#adds-only`.

## How much to ask for
`day-small`, seeds 71001 to 71012, 15 minutes at an hour's notice. The ratio is to release 3.1's mean of 14.9 minutes.

| Rule | Ratio | Contact time |
|---|--:|--:|
| What is missed, and 3 minutes | 0.55 | +5.3% |
| Always 15 minutes | 0.51 | +8.1% |
| What is missed and 8 minutes, counting a window's last fifth as doubtful | 0.46 | +8.8% |

Doubt gains more than length does. A patch that just fits is pushed out by later deploys or a wrong guess, when it is too late to ask. The rule in force asks for enough to end before the doubtful part, and 5 minutes.

## What it costs
The loop only copies regions that have waiting work and a window that closes, 512 clusters and jobs at a visit. The bookings run beside it. A deploy's forecast only notes that it misses a window, and the client then asks for that app's regions. For the alert, the leader searches by itself and rests 50 times as long as that took. Other replicas read the ledger. From 20 sites on it is one alert, or each wide release would write thousands.

`BenchmarkAWideFleet` has one release miss a window at each of 20,000 sites behind 40 relays. A search took 1.05 processor seconds on a busy machine, of which about a tenth was the copies that hold the loop, in 40 visits. Three fifths were the two bookings, at 15 µs a job each.

## What the lab had wrong
- It charged a pair with the app's last patch to arrive before it began, even one for a later version. That hid decoding under "last hop". It now follows the patches behind the release that ran.
- Preinstalled apps were urgent, and an urgent release does not wait for carried media if a link is open. The product kept its rule, and the lab was at fault: 842 MB crossed for a change of 0.1 MB. They are now routine, and 2 MB cross.

## What it gains
Seeds 81001 to 81010, and 81001 alone for `deep-ops`, with real costs. The rule was not tuned on these. Ten draws are good to about a tenth, and an urgent p99 to one gap between windows.

- **Asking:** `lab sim --grant 15m --notice 1h`. Every request is granted, up to 15 minutes a window, and applied 15 minutes later.
- **All:** that, `rollout.hotfix: running` in every app, and `send-ahead`. Median leads are 10 minutes for a quarter of apps and for urgent deploys, 3 hours for 45%, and 18 hours for the rest. A third of builds are never deployed.

Lateness is past the floor of the plan as granted, less what relays' faults force. Ratios are to release 3.1 on the same draws, by its own cost model, so they include this release's other changes. Goals are in brackets.

| | `day-small` | `ack-loss` | `storm` | `rush` | `eclipse` | `deep-ops` |
|---|--:|--:|--:|--:|--:|--:|
| **Mean:** 3.1, minutes | 29.2 | 42.0 | 25.3 | 30.7 | 77.6 | 22.4 |
| Ops and plan unchanged | 0.98 | | 1.03 | 1.01 | 1.04 | |
| Sending ahead alone, on another commit | | | **0.81** (0.7) | **0.85** (0.7) | 0.84 (1.05) | |
| Asking | 0.51 (0.5) | 0.58 (0.75) | 0.54 (0.55) | **0.89** (0.6) | 0.20 (0.55) | 0.61 (0.85) |
| All | **0.35** (0.3) | **0.65** (0.55) | 0.39 (0.38) | **0.79** (0.45) | 0.16 (0.5) | |
| **Urgent p99:** 3.1, minutes | 305 | 405 | 268 | 355 | 306 | 366 |
| Asking | 18 | 240 | 202 | 355 | 6 | 36 |
| All | 14 | 217 | 21 | 227 | 4 | |
| **Whole wait:** 3.1, minutes | 345 | 317 | 455 | 393 | 2,593 | 218 |
| Asking | 318 | 293 | 430 | 364 | 2,523 | 197 |
| All | 314 | 297 | 427 | 360 | 2,521 | |
| **Contact time,** asking | +7.1% | +18.4% | +5.2% | +6.2% | +4.4% | +6.2% |
| **Link bytes,** asking | 0.98 | 1.05 | 0.99 | 0.98 | 1.24 | 0.96 |
| All | **1.70** (1.5) | 1.15 | 1.48 | 1.52 | 1.80 (1.9) | |

On seeds 82001 to 82010, `day-small` gave 1.07 unchanged, and 0.80 with sending ahead alone. The empty cells, and sending ahead with asking but no hotfixes, were not played, for want of processors.

## What stands in the way
- **`rush` misses by far.** On six further draws with all three changes (94001 to 94006), pairs under an hour late add 2 to 5 minutes to means of 4 to 66. The rest is a few whole windows, of up to 59 pairs each. Of four such groups that were read against their plans and faults, three came hours after a relay on the way had lost its disk. The floor is that of a message with no bytes, flooded through every relay, and it takes an old disk to be one hour old. In the fourth, a grant had itself made the floor, with 143 s left to cross. The shape wipes loaded relays and kills nodes as windows open, and a booking counts on a relay until it hears otherwise. It spends only half of the 12% of contact time that the goal allows, so a larger doubtful part is the first thing to try.
- **`storm` gave 0.70 on seeds 71001 to 71008.** In three of those draws, the latest pairs followed failed passes or a site that was not heard. The ground presumes such bytes delivered, and so probably asks for too little. In one, a longer window gave 19 pairs an earlier floor that left them eight minutes, which they missed.
- **`ack-loss` is later with all than with asking alone,** 0.65 against 0.58. That is within the noise, and was not traced.
- **A refusal is not remembered.** A window that has had all that the provider grants is asked for again, and may hide a later one that would help.
