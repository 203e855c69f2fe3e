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
