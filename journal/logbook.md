# A logbook that comes unasked

## The problem

A report says only how things are. An app that ran out of memory every 20 minutes showed `running 2/2`, and an outage between two contacts had no length and no cause. Asking for a log takes a round trip, often six hours, and by then the log has moved on.

## The design, and what was passed over

Only the chosen design was built. The others were weighed on paper, so they have no figures.

| Question | Chosen | Passed over, and why |
|---|---|---|
| What is numbered | Pages that never change, by writer and tier. Events keep their own epoch and number, to drop repeats | A cursor for each source: 1,000 machines would need 1,000 numbers in every acknowledgement |
| How replicas agree | One `shelf` at both ends. They tell each other what they hold, and pull the rest | Raft: over a gigabyte of samples a day would pass through the ledger's log |
| How it travels | As the parts of fetched files do, in lines of their own, one for each tier | Notices: every route would carry each, and each relay would keep every site's in memory |
| What the ground says back | Nothing, unless a site's contents show that a page is overdue | Receipts: they would take bytes from the links that carry releases, for every parcel |
| The coarse tier | Each hour's lowest and highest *sample*, with their own times | Buckets: they need a second kind of series, in Prometheus too. A subset of the samples merges with no rule |
| Cutting to the window | Post coarse to fine, and let the window end it. Each hop earns parcels 2% of what other work sends | Sizing from the plan: a site does not know what else waits for a shared trunk |
| Restarts in `status` | Counted in each agent's slot, and summed by any leader | Counting events: it needs every page read at each start, and falls when pages are dropped |
| Sampling in the simulator | None. A real node hands the agent its `Measure` | 8,000 agents would tick 29 million times in `status-flood`, which has 7.5 million callbacks |
| Compression | DEFLATE, from a pool that an idle node gives back | zstd, for fear of its memory on a small site. That was not measured |

The ground's archive has a loop and a Pebble of its own. The main loop verifies and decrypts a parcel, and hands it over.

## Bytes

`BenchmarkPages`: 2,400 series with 5% noise, in bytes a sample, names included.

| Samples on a page | All digits | Three digits |
|---|--:|--:|
| 1 minute | 8.5 | 5.7 |
| 10 minutes | 4.0 | 1.3 |
| 60 minutes | 3.5 | 0.8 |

By itself, rounding gains 1.5 times, and gathering ten minutes 2.1. Together they gain 6.7. An hour would save another 38%, but a site of one computer would lose that hour in a power cut.

Real processes at speed 60, a site of one computer with one idle app, in kB a day. Each is one run of 3.7 fleet hours:

| Bearer | Before | With the logbook |
|---|--:|--:|
| Paid | 441 | 440 |
| A standby that is in use | 441 | 446 |
| Free | 442 | 591 |

So a *free* idle bearer now passes 500 kB. Its 144 parcels cost about 1 kB each.

That site's private memory was 8.0 MB before and after at speed 1, over four minutes, and its resident size rose from 51 to 53 MB, for a program that is 1 MB larger. At speed 60 it binds every ten seconds, and private memory rose from 9.5 to 14 MB.

## Lateness

Minutes past the floor, pooled by `sweep.py`. "Off" is the same source with `KeptAt` false.

| Shape | | Urgent p99 | Urgent mean | All, mean | Processor seconds |
|---|---|--:|--:|--:|--:|
| `status-flood`, seeds 707-710 | Off | 38.3 | 11.2 | 9.7 | 757 |
| | On | 38.3 | 10.8 | 9.8 | 790 |
| `chaos`, seeds 713-752 | Off | 331 | 8.1 | 17.8 | 358 |
| | On | 333 | 9.9 | 17.7 | 370 |
| | Off, with `--seed 2` | 360 | 11.6 | 20.5 | 359 |

Two earlier sweeps looked worse. On `status-flood` 701-706, the first version had an urgent p99 of 42.7 against 38.7. On `chaos` 701-712, the mean was 21.0 against 19.0. But any new message shifts every later random choice: the last row above differs more than that, with no change of code. Draw 701 under two seeds gave 38.4 and 38.5 without the logbook, and 38.2 twice with it. The other five draws were not traced.

**The simulator did get slower where machines fail,** by 3 to 4%, since those events now travel. It was 5.5% on `status-flood` until machines' comings and goings were made to wait for the next samples.

## The ground

`lab ground` with 2,000 sites, of which 1,600 are in contact, one or two apps, and replicas of 8 cores on a machine that ran nothing else. Each machine has 11 series.

| Logbooks | A release to all, shown (s) | An urgent rollback on the wire (ms) |
|---|---|---|
| None | 5.1, 7.5, 4.7, 4.7 | 5, 275, 8, 109 |
| At the real rate | 4.6, 4.7, 4.7, 4.7 | 4, 27, 5, 29 |
| At 60 times that | 4.9, 7.5 | 82, 129 |

At 60 times the rate, the three replicas took 1.5 cores in all. With a bound of 30 MB, one replica's store was 14 MB after 39 s and 20 MB after 81 s. By the benchmark's bytes, the sites had then written about 25 and 55 MB. The tier of minutes was full, and the coarser ones were still filling, so that is no long soak. `TestEveryStoreLevelsOffAndDropsMinutesFirst` plays three days on a small shelf.

## What was wrong at first

- **A receipt covered every part whose key it could not parse,** so a relay would have dropped all parcels when any receipt passed.
- **Numbers show only the gaps that someone remembers.** A site that lost all its disks began new streams, and the ground called it complete. Now a new leader looks for a break in the samples on its shelf. That took three tries: the ground hid the gap of a site too young to have sent samples, and then the samples that machines sent again hid the break behind them.
- **An instance that ended while no agent ran** had no event, and its outage began at the agent's last note of the time, which could be before the deploy.
- **One failed scrape is usually an exit.** It is a warning only the second time.
- **Free bytes are the wrong scale for a plot.** A disk of 100 MB that filled lay flat beside one of 250 GB.
- **The simulator's rule matched the words `exit status`,** and so called the logbook incomplete once simulated apps began to run out of memory.

## Not built

Machines' labels, and logs other than an exit's last lines, are not sent. Kubernetes' pods and jobs' runs are not measured.

## A controller's own events

They were in its memory alone until they were bound, which is up to an hour for a machine's coming or going. A machine sends its own again, and nobody did so for a controller.

| Option | Outcome |
|---|---|
| Bind each at once | Not built. A page and a parcel for each machine that flaps is what had cost the simulator 5.5% |
| Show a gap after each change of leader | Not built. It is nearly always empty, and says nothing of what was lost |
| Keep each on disk until it is bound | Built. It covers a restart, a power cut of the whole site, and a site of one computer |
| Tell the other controllers, which bind it if they lose sight of its writer | Built too. It covers a lost disk, and a controller that never returns. Both heirs bind it, and the ground drops the repeat by its number |

An event now costs one synced write and two messages on the LAN, and nothing on a link unless a controller dies.
