# Simulating 2,000 sites

## The problem

`armada` has 2,000 sites, 56,000 processes and 200,000 rows. The aim was its whole day in 20 minutes and 16 GB. A fiftieth of it, `armada-40`, took 132 s and 2.0 GB, of which
0.7 GB was live: by proportion, nearly two hours and 35 GB live. **The aim was missed.** All figures here are single runs on four cores of a machine whose load was 60 to 350
on 32 cores, so compare shares, not seconds.

In `armada-40`, the ground took 27% of the processor, relays 26%, controllers 20%, agents 7% and the collector most of the rest. No function had more than 3%, with two
exceptions: the simulator's reader sorted all apps at each read (3 s of 116; 42 s at 400 sites, in the preinstall alone), and an agent sorted all its releases at each change (3 s).

## Sites on several cores

[simulator.md](simulator.md) turned this down, since the ground was half of `deep-ops`. Here it is a third, and the profile offered nothing else of that size.

No radio link of `armada` is shorter than 3 s. So each site has a world of its own, all play 3 s alone, and then what they transmitted is delivered in a fixed order. The record
does not depend on the number of cores.

| Option | Why not |
|---|---|
| Real goroutines for `loop.Go` | Its result is due 20 to 500 µs later, in which time the fleet has less than one other callback |
| Every scenario in parts | Each part has its own random stream, so every saved seed would change. Scripts' people also touch several sites in one callback |
| A lock around the simulator's witnesses | The order of the record would follow the scheduler. Each part has a `run` of its own, and they are joined in order at the end |

So it applies from 100 clusters, with no script, IP network or hotfix. Those fleets' records changed once. Smaller ones are the same byte for byte: `day-small` and six drawn seeds were compared
before and after. The first guess was three busy cores of four. It keeps 1.3 to 1.9 busy, with the collector: a round waits for its slowest part, and that is nearly always the ground.

## Memory

| Change | Live heap before | Saved |
|---|---|---|
| Equal `order.Version`s share one copy | 312 MB at 120 sites, in keepers, records and slots | About 260 MB. It costs 3% of the preinstall's time |
| A site's disks share values that its replicas write alike | 82 MB of logs and pieces at 40 sites | About 50 MB |
| A notice's body lies within its signed bytes | 51 MB at 120 sites | All of that, also in real nodes |
| Reads that repeat an answer are one entry of the history | 97 MB at 120 sites | Not measured by itself |
| Controllers keep 16 log entries, not 512 | 13.3 GB in all, at 2,000 sites and time zero | 1.4 GB then, and more as the day goes on |

The last makes a lagging controller copy the state where a real one would be sent entries. Smaller simulations keep the real length.

## What only 2,000 sites showed

| Work | Share of the first hour | Now |
|---|---|---|
| While any relay was silent, each status read searched the whole plan twice | 28% | It searches the corridor of the site in question |
| Each flush of notices visited all that had no contact | 4% | They are parked in a list of their own |
| Each release that outlasted its grace had the ground list all that it wants | 3% | A large simulated depot asks once in ten minutes |

The preinstall took 946 s, and takes 675 s now that the releases are on the ground before any is submitted, so that few patches are ordered. The guess that this would also spare the
planning was wrong: a site is still planned again for each of its 100 apps, since each answer has a forecast. At 120 sites that fell only from 7.2 to 5.7 s.

## How far it got

| Run | Result |
|---|---|
| `armada-120`, whole, with parts but before most of the savings | 429 s, 4.5 GB, no broken promise |
| `armada-400` | Stopped after hour 12 of about 38, at 414 s and 4.5 GB live |
| `armada`, the furthest of three tries | Stopped after hour 5, at 1,217 s and 27.6 GB, with 42% of its time in the collector |

So no promise has been checked above 120 sites. The heap of `armada` had grown by some 6 GB in two hours, and the guess was the 200,000 intents under way. The profile of `armada-400` showed another
cause: twice the ledgers that three replicas have. The simulator kept each dead process's links for their statistics, and its timers, and so all its memory, and `armada` has 46 faults on the ground.
That is mended, with a test. Neither fleet has been played to its end since.

## Small runs

Drawn seeds are flat too: CBOR 18%, allocation 14%, the boards' check 11%. Remembering checked signatures when keys rotate (3.6% of a sweep), sharing parity tables (2.0%), comparing only
the right cluster in the boards' check (1.4%), and allocating less in a booking gave 0 to 14% on single seeds, 4% over six of them, and nothing on `day-small`.

## What the aim would take

- A ready-made first state. The preinstall is 47 million callbacks, a fifth of the run.
- Bookings on other cores. They are a third of the ground's time, but would have to take about a second of virtual time to overlap, which changes lateness.
- Smaller sites. 12 GB are live before the first op: five keepers and three controllers each hold every app, although most of these sites stand for one computer.
- A cheaper snapshot of the ledger, which copies its maps of sites and apps.

## After the leak was mended
`armada-400` was played whole with 19a2076: 14 minutes, 27.5 of processor time, 13,768 pairs and no broken promise. `armada` itself, with 40213e3c, was stopped unfinished after 111 minutes on an overloaded machine. It had used 188 minutes of processor time and 43 GB. [Real sites](real-sites.md) gave the answer for 2,000 instead.
