# The outbox

## The problem

`fetch` brings one file, by its exact name, whole, after a round trip, and at most two at a time. A dump that had grown by 1% cost 5.4 MB again. Nothing on a site outlived the machine that wrote it, so a database had nothing to be restored from.

## The design, and what was passed over

Only the chosen column was built. The others were weighed on paper, so they have no figures.

| Question | Chosen | Passed over, and why |
|---|---|---|
| What is stored | A **crate**: some files of one box, as a release | A blob store for files, as fetches have. It would need its own copying between replicas, scrubbing, collection, backups, mirrors and media. A release has all six, and the patcher |
| The unit | Up to 2,048 files or 32 MiB | One release for each file: 10,000 files would be 10,000 manifests, patches and ledger entries. They were 9 crates |
| The site's record | The crate holds its own label, and each node tells the controllers what it has | The cluster's log. It can be lost or go back while the bytes survive, and the other way round. With no second record there is nothing to reconcile, and no order needs a fence |
| A full box | A machine asks for room, and only then packs | Packing first. A crate that one leader refuses may have been taken by the one before, so it could be neither kept nor thrown away |
| The base of a patch | The crate before it, home or not | The last that is home, as the design said. Thirty dumps that wait for one contact would then each go whole |
| Transport | The parts that fetches and logbooks use, in a line for each priority | Pieces and bookings in reverse. Those exist to share one patch among many clusters and to choose between their deadlines. A crate has one destination. **So a relay does not book its contacts for crates:** it sends each priority's oldest first, and is not fair between sites |
| Receipts | A standing waybill, and a standing answer to it | A counter for each box. A site that loses its disks would use its numbers again |
| The default `keep` | Everything | The retention's 30 days. The files cannot be made again |

`fetching-files.md` passed over releases because a dump could then be deployed by its id. No command or answer shows a crate's whole id, and the ground takes a patch's base only from the same cluster's crates.

The bucket was not built. To receive *every* file it would have to hold `keep` back while it is down, which needs a cursor in the ledger, an alert and a rule of its own. `outbox get --after` feeds any tool that fills one. `get --newest` is off by default since only some boxes hold versions of one thing.

## How hard a site should try

`BenchmarkEfforts`, on a text dump of 5.1 MB and on one with 1% more rows. Each cell is one run on a busy machine: bytes, and processor seconds to make the patch.

| | Quick | Fast | Rough |
|---|--:|--:|--:|
| The first dump | 724,064; 21.2 | 1,635,021; 0.10 | 1,516,212; 0.21 |
| Rows at the end | 7,584; 1.8 | 7,675; 0.33 | 17,490; 0.02 |
| Rows all over | 11,747; 4.6 | 11,751; 2.1 | 25,548; 0.08 |
| The first, gzipped | 724,121; 23.0 | 1,494,889; 2.5 | 1,496,000; 0.02 |
| Rows all over, gzipped | 11,810; 5.7 | 11,813; 2.6 | 25,657; 0.69 |

The first version always used Quick. At speed 100 it had made 24 of 30 patches after 200 s, with the link idle. Quick saves about 40 kB for each second that it takes, so it now runs only where the way home carries under 50 kB/s for free, averaged over a day. Fast runs up to 1 MB/s.

Thirty dumps on real processes, at speed 100 and so with Rough. The figure is all thirty patches over the first.

| Dumps | Put in | Gathered into crates | A crate each |
|---|---|--:|--:|
| Text, rows all over | One by one | 1.57 | 1.57 |
| Text, rows all over | All at once | 2.04 | 1.57 |
| Gzipped, rows at the end | One by one | 1.37 | 1.37 |
| Gzipped, rows all over | All at once | not finished | 1.56 |
| Noise, appended to | All at once | not run | 1.34 |

Six dumps in one crate were each patched from an older crate, and not from each other. A file of 128 KiB now gets a crate to itself while its folder has made few. Doing that always would make 200,000 crates of 200 GB of images.

## Measurements

Simulated, one seed, by `go test ./internal/lab/sim -run 'TenThousand|ABacklogDelays' -v`. That is 10,000 files whose patches take about 4.5 MB, through one relay, with 10% loss and one contact of 1.8 MB an hour on each hop. The time includes the receipt's way back.

| | Home and confirmed | The cluster sent, MB |
|---|--:|--:|
| No fault | 5 h 31 | 5.2 |
| A new leader at each end, and the relay wiped | 9 h 31 | 8.0 |
| A relay of 8 MB | 5 h 31 | 7.2 |
| A `limit` of a quarter of the files | 7 h 31 | 5.4 |

An urgent deploy was shown running at 3 h 04 with that backlog as bulk, and without it. A routine dump was home at 2 h 07 in both.

On real processes, one run each, on a machine whose load was over 150:

- 10,000 files of 40 MB in all, at speed 100, with the cluster's leader and the ground's killed and the relay wiped. All were home 26 s after the first was written, listed once and right. Their patches were 0.2% larger than the files.
- A site of one computer at speed 1, with links of 30 MB/s. A file of one byte was taken in 0.76 s, and home in 0.81 s. One of 300 MB was taken in 2.7 s, and home in 24 s. The site's memory peaked at 395 MB, from 61.

`BenchmarkCratesOfAWideFleet` has 2,000 sites and 100,000 kept crates, in a ledger in memory. An arrival costs the loop 0.36 ms, and a collection 14 ms before the ids are sorted. A replica's start reads them all, in one turn of 0.4 s.

## What was wrong at first

- **A backlog could spend a month's budget in an hour.** Files had the terms of a release, and releases stop at 95%. An urgent fix then waited 22 hours for the next day's budget. They now stop at half, and the fix takes under two minutes. They also went by any app's grant.
- **`keep` deleted by order of arrival.** Drawn seed 335 had one crate overtake another, and lost the newer. The cluster's order alone is no better after it has lost its disks with a wrong clock. A crate now goes only if it is old in both.
- **A second computer need not be a machine.** Seed 2 drew a controller with its agent, and a standby with none. The file was given up with one copy. A standby now keeps crates as a machine does.
- **A file's change time is not its identity.** Deleting one of two hard links changed the other's, so it was packed again, counted twice, and pushed a third out of `keep`. Such a file is now compared by its bytes.
- **`get` overwrote.** The manual's own loop of `get` and `discard` lost Monday's dump on Tuesday. It also took a file of the same size and time for the same. It now compares bytes, and moves a stranger aside.
- **That loop also deleted the next patch's base,** so each crate would have been sent twice. The last one now stays, unlisted.
- **Each new leader waited a whole round trip before it sent anything again,** so leaders that changed hourly never repaired a wiped relay. The time that is left now passes to the next.
- **A reserve of 10 GB was too much.** A shared disk with less than that free refused a file of 200 kB. It is 2 GB.
- **A sender has 16 MiB out, and signals wait 30 s.** That would have capped any link at 4.5 Mbit/s. A hop now signals after each 4 MiB of parts.
