# A simulator that runs the real code

## The problem

A day of `deep-ops` has 5,900 processes, 2,065 ops and about 500,000 piece transfers, and needs 5 TB on real disks. Scheduling
cannot be tuned on that, and a fault that needs a 5 ms window cannot be found on it. The simulator had to play that day in
minutes, play thousands of small days, and replay any of them exactly.

## Choices

**Callbacks on one goroutine, not goroutines under a fake clock.** `testing/synctest` gives virtual time but not a repeatable
order, so a failing seed would not replay. Every role was therefore written against `loop.Loop`, and the world is one heap of
timers. Posts for the present instant skip the heap. The world itself (queue, LAN and disks) took 8 s of a 165 s `deep-ops` run;
the scheduler under test took 93 s.

**No heartbeats.** 5,704 agents with three sessions each, at one heartbeat a second for 45 hours, would be 2.8 billion events.
The LAN seam gives only Up and Down, and a simulated cable has an event only when a host changes. The same run had 11 million
callbacks. The price is that the real heartbeats are tested only on real processes.

**Twelve real bytes a piece.** With no bytes at all, hashes would not be checked, and a lying relay could not be tested. With all of
them, a day is 125 GB of hashing. A piece carries its index and a tag under a real Merkle proof, and declares the rest as phantom
bytes that links and relays count.

**Remembering signatures.** Ed25519 checks were 21% of the CPU of drawn seeds, since every hop and all three replicas check each
notice. The simulator now recognises a signature that a site really made, and checks any other for real. With that and a laxer
garbage collector, 1,500 seeds went from 490 to 259 CPU seconds. (Single runs on a shared machine, and other code changed between them.)

**A crash loses everything unsynced half the time**, and a drawn prefix otherwise. A uniform prefix would seldom drop the
oldest of many unsynced writes, which is the one that a missing sync leaves exposed.

**Lateness by stage.** The first idea was the time spent at each node, but nearly all of that is waiting for a window that the
floor waits for too. The report instead charges a stage with how far it put back the earliest possible arrival, so the stages
add up to the lateness. With selective repeat alone it showed 47 minutes of `day-small`'s mean under "repair"; with erasure coding, 0.1.

## Mistakes in the simulator that looked like faults of the system

| Seen | Cause | Now |
|---|---|---|
| A start with damaged files | Damage fell in the 140 ms between the check and the start | Files are spared for 2 s after a check. No check can cover that gap, and the promises say so |
| An old generation started after a removal | The machine froze in a modelled 50 ms launch delay | A start is witnessed when the agent asks for it |
| A submission waited 3.07 s after a leader's death | The simulated client drew the dead replica three times running | It moves on to the next, as the real client does. The test's limit, load and seed are unchanged |
| An app never settled after a new epoch | It rightly waited for an operator, and the lab had none | The lab decides, and the checker objects if that is needed on a cluster that lost nothing |

## Patch sizes

Real runs of `day-small` beat the simulator: 8.4 / 265 / 17.0 minutes (urgent p99, routine p99, mean) against 9.3 / 455 / 24.7, with 9% fewer
link bytes. The simulator took a patch to be `size × (1 − ∏(1 − change))`, plus 0.5% and 200 bytes, and nobody had measured that. These are
bytes for a generated app of 20 MB, at the fast effort:

| Patch | That formula | `binary` | `tree` | `model` | `image` |
|---|---|---|---|---|---|
| A step of 0.01% | 2,210 | 2,067 | 2,059 | 2,063 | 2,062 |
| 1% | 201,200 | 200,166 | 200,194 | 200,162 | 200,151 |
| 15% | 3,015,200 | 3,000,350 | 3,000,444 | 3,000,344 | 3,000,267 |
| 35% | 7,035,200 | 7,000,607 | 7,000,754 | 7,000,603 | 7,000,291 |
| Four steps of 10%, merged | 6,912,590 | 6,728,700 | 6,728,895 | 6,728,691 | **3,774,125** |
| Back over a step of 15% | 3,015,200 | 3,000,348 | 3,000,795 | 3,000,344 | 3,000,235 |
| A first install | 20,100,200 | 20,000,138 | 20,002,771 | 20,000,127 | 20,000,108 |
| The same, beside a 30 MB app of its kind | 20,100,200 | 20,000,138 | 20,002,771 | 20,000,127 | **4,000,061** |

The first guess was compression, but the archives are incompressible, and a step costs exactly its `change`. Both errors are in images. Their changes
all fall in the fifth that is outside the base, so successive ones overlap far more than the formula's. And they share that base, which the real ground
uses for a first install while the simulator ignored the offer. An image is defined to be so, so the generator was right and the model wrong.

A second formula for images would have mended the averages. But runs are up to 1 MB long, so in a small app their overlap is mostly luck. The generator
already describes a version as extents of random streams, so the simulator now subtracts those lists, and has the real run's sizes patch for patch. It
shares the ground's rule for choosing other bases. `day-small` became 8.2 / 265 / 16.0, with 8.6% fewer link bytes. (With 40 bytes more in each patch the mean was 14.2: a few pairs missed or caught a window.) Simulated figures from before this
change, in any journal, are too pessimistic about images. So no simulation had ever played a patch with several bases; 2,500 drawn seeds with every app made an image all passed.

## Where its time goes

Half of a `deep-ops` run was booking in the store-and-forward node, with no single hot spot. One account per patch, reused scratch memory and
working out what a job lacks only once took custody's share from 88 to 64 CPU seconds. The records were identical byte for byte, which
is what made the change safe. The aim of one minute was missed: it takes 95 s on a quiet computer, and the profile is now flat.

Tiling found what one copy could not. With `day-small` ten times over, the planner took 22 times as long, because each new patch made it plan
again every pair in the fleet that waited for any build.

### Ten times the fleet

The first `deep-ops --tile 10` took 2,070 s, and the guess was one more quadratic loop. Comparing profiles of one and four copies found several, all in the
system and not in the simulator, but together they were only a few percent at four copies:

| Work | Grew with | Now |
|---|---|---|
| The forecast at a save | Targets times the region's backlog | One booking a region ([forecasts.md](forecasts.md)) |
| A route search from the ground | Ops times all sites | Only the destination's region |
| Signing posted notices | Flushes times waiting notices times neighbours | A notice with no contact is passed over until one opens |
| Finding overdue notices | Stocks times sorting all notices | Only the overdue are sorted |
| State for every site, and a decoded plan, at each controller | Clusters squared: 1 GB of the former at ten copies | No state for other clusters; the simulator shares one plan |
| A controller's step | Machines squared | `status-flood` fell from 42 to 26 s |

Each left the record identical. What remains above tenfold is not extra work: callbacks and allocated bytes both grow about ten times. The copies are
busy at the same moments, so each callback finds less of its data in the cache. Storing a piece took twenty times as long, and booking thirteen.

Constant factors, in single runs of `deep-ops` side by side on a busy virtual machine:

| Tried | Effect | Kept |
|---|---|---|
| Huge pages for the heap | 8% less time | Yes |
| 128 MB of ballast | `day-small` from 3.0 to 1.9 CPU seconds | Yes |
| `GOGC=300` | 15% less CPU, twice the memory | No: ten copies would need 40 GB |
| Remembering ages in the planner, and a hash table for blobs | 3% less time | Yes |
| A faster sort of jobs, fewer allocations, and no storage account in yielding bookings | 1% less time, which is within the noise | No |
| Booking again less often, by 50 ms for each job, unless the news is urgent | 15% less time; mean lateness 29.4 against 28.7, and one more pair of `relay-full` missed its window | No: lateness matters more. Never committed |

Playing regions on several cores was not built. About half of the time is the ground's, whose replicas cannot be parted, so it could at best halve the run. It was later built for [wide fleets](wide-simulation.md).

## Agreement with a second checker

The checker was compared with an independent script outside this repository: on 342 made-up records, most of them damaged at random, on 60
fresh draws of `chaos`, and on every row of `docs/lateness.md`. The number of findings was the same in all. Lateness differed on two damaged
records, where a rollback had nothing to return to; that case was then changed to match. Outside rough scenarios and overlapping faults it
differs on purpose in one case: an app may be removed before it ever ran.
