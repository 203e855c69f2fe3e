# Figures that the manual no longer gives

These stood in [the manual's figures](../docs/figures.md) until they compared only earlier releases, or a later run had replaced them. They are here as they were, so "now" and "this" mean the build of that day: 3.0, but for the run of 20,000 sites.

## Lateness

Lateness is how long after an empty message could have arrived a generation runs on all its replicas. It is in minutes, over every deploy or rollback and each of its clusters.

Each row pools fresh draws of one shape of scenario, each simulated by `lodestar lab sim DIR`. Real costs charge for making and applying patches. Release 2.0 has only `--patch-costs nominal`, so compare it with the row below it. The draws were made by scripts that are not in this repository. Time that a relay's fault would cost any design is left out. The scheduler was tuned on these shapes. `staged` promotes canaries by a second deploy, and `eclipse` has a planned absence of three and a half days; the others are [built in](../docs/lab.md).

| Shape, draws | Release, costs | Urgent p99 | Urgent mean | p99 of all | Mean of all | Urgent pairs over 30 minutes late | All pairs |
|---|---|--:|--:|--:|--:|--:|--:|
| `day-small`, 40 | 2.0, nominal | 332 | 8.0 | 432 | 21.7 | 2.1% | 5.8% |
| | 3.0, nominal | 401 | 9.1 | 437 | 21.7 | 2.1% | 5.6% |
| | **3.0, real** | 402 | 9.5 | 445 | 22.4 | 2.1% | 5.7% |
| `ack-loss`, 40 | 2.0, nominal | 322 | 11.3 | 589 | 32.6 | 3.7% | 8.7% |
| | 3.0, nominal | 323 | 11.9 | 602 | 33.0 | 4.0% | 8.7% |
| | **3.0, real** | 356 | 17.6 | 671 | 42.6 | 5.3% | 13.2% |
| `storm`, 40 | 2.0, nominal | 236 | 8.0 | 656 | 22.5 | 1.5% | 4.3% |
| | 3.0, nominal | 246 | 8.0 | 591 | 22.2 | 1.6% | 4.3% |
| | **3.0, real** | 257 | 9.1 | 647 | 23.4 | 1.7% | 4.4% |
| `rush`, 40 | 2.0, nominal | 531 | 24.9 | 693 | 42.7 | 5.5% | 9.2% |
| | **3.0, real** | 533 | 25.8 | 695 | 43.9 | 5.5% | 9.3% |
| `staged`, 40 | 2.0, nominal | 379 | 11.7 | 656 | 37.5 | 2.9% | 8.7% |
| | 3.0, nominal | 329 | 8.5 | 569 | 30.6 | 2.3% | 7.3% |
| | **3.0, real** | 329 | 9.2 | 626 | 31.7 | 2.5% | 7.4% |
| `eclipse`, 40 | 2.0, nominal | 652 | 60.6 | 975 | 219.9 | 18.1% | 44.4% |
| | 3.0, nominal | 208 | 6.3 | 645 | 67.3 | 1.2% | 16.1% |
| | **3.0, real** | 17 | 5.6 | 665 | 68.3 | 1.0% | 15.9% |
| `deep-ops`, 6 | 2.0, nominal | 120 | 5.7 | 333 | 14.9 | 1.7% | 5.8% |
| | 3.0, nominal | 120 | 5.8 | 353 | 15.2 | 1.6% | 5.7% |

3.0 gains on `staged` and `eclipse`, and elsewhere only with [hotfixes](#hotfixes). Most lateness comes from more bytes waiting than a window holds. A p99 moves in jumps of a whole gap between windows: `eclipse`'s urgent one is that low only because hardly one pair in a hundred missed its window. [The journal](lateness-table.md#the-last-draws) has other draws, and a bug that these found.

### On real processes

One fresh draw of `day-small` was played with `lodestar lab run DIR --speed 600` on 16 cores, alternately with an older program, three times each. At that speed a tenth of a real second counts as a minute. Nothing is left out for relays' faults.

| Program | Urgent mean | Mean of all |
|---|--:|--:|
| 2.0 | 6.8, 6.8, 7.6 | 20.3, 22.2, 20.0 |
| 3.0 beside it | 8.8, 6.5, 12.7\* | 23.4, 20.0, 27.5\* |
| The first that delivered a release | 242\*, 262\*, 254 | Stopped after 45 hours, unfinished |
| 3.0 beside that | 41.4\*, 6.5, 6.5 | 87.0\*, 19.2, 20.8 |
| 3.0 at speed 100, once, on a busy machine | 4.6 | 17.7 |
| 3.0 simulated | 2.8, 2.9, 2.9 | 15.7, 16.0, 16.0 |

In the starred runs, the virtual machine's processors waited for their host for 340 to 1,160 seconds in all. On this draw 3.0 is no sooner than 2.0.

## Hotfixes

Each row pools 40 other draws of a shape, with nominal costs, in minutes as above. With `lodestar lab sim DIR --hotfixes urgent`, every urgent change is sent as a [hotfix](../docs/hotfix.md), and its second generation stays urgent. A deploy's is routine unless you give `--priority`. The lab assumes that each fix of code could be built on the release that a cluster last reported.

| Shape | Hotfixes | Urgent p99 | Urgent mean | Urgent pairs over 30 minutes | Mean of all |
|---|---|--:|--:|--:|--:|
| `day-small` | no | 283 | 7.4 | 29 of 1,535 | 20.6 |
| | yes | 12 | 3.6 | 13 | 20.8 |
| | yes, the second routine | 193 | 5.0 | 17 | 21.3 |
| `storm` | no | 390 | 11.4 | 89 of 3,598 | 23.0 |
| | yes | 195 | 5.7 | 40 | 23.6 |
| `rush` | no | 492 | 18.4 | 196 of 4,857 | 38.5 |
| | yes | 409 | 11.7 | 134 | 40.1 |

Hotfixes halve the number of late urgent changes, or in `rush` cut it by a third. The p99 falls to minutes only where fewer than one in a hundred is left late: three more in `day-small` would undo that.

## A ground with 2,000 sites

Three real replicas of 8 cores each face [a stand-in](../docs/lab.md#a-wide-fleets-ground) for 2,000 sites with 100 apps each, and a plan of 500,000 contacts. One site in five is out of contact, and releases are 2 kB. This is one run on a quiet virtual machine with 32 AMD EPYC cores and 128 GiB.

```sh untested
taskset -c 24-31 lodestar lab ground --out run --cores 0-7 --cores 8-15 --cores 16-23 \
  --repeats 3 --steady 45s --patience 90s
```

No answer was wrong, but **the run was stopped after nine minutes,** during its third restart. So it did not reach the phase `logbooks`, or the last check of every row.

Each cell gives the median and the worst of three samples, in seconds:

| A release to every site | Saved | Shown on all in contact | An urgent rollback during it: saved | On the wire |
|---|--:|--:|--:|--:|
| Alone | 1.0, 1.4 | 5.3, 5.4 | 0.09, 0.36 | 0.10, 0.37 |
| In three waves | 1.4, 1.4 | 8.5, 10.8 | 0.14, 0.17 | 0.12, 0.19 |
| With 1,000 consoles open | 1.5, 1.5 | 6.0, 6.2 | 0.21, 0.48 | 0.21, 0.52 |
| With 1,000 watches, each of one app | 1.8, 2.1 | 10.5, 12.9 | 0.18, 0.36 | 0.21, 0.37 |
| As the leader is killed | | 11.5, 12.0 | 1.83, 2.07 | 1.83, 2.07 |

| What | Measured |
|---|---|
| Installing all 100 apps everywhere | 184 s; each release saved in a median of 1.5 s, at worst 3.0 s |
| Saving a release to a few sites, at 1.2 releases a second | Median 43 ms, and 467 ms for the worst of 58 |
| The console's first screen, for 1,000 readers at once | At worst 641 ms and 5.7 kB; later screens at worst 878 ms |
| The first rows of a watch, for 1,000 at once | Median 6.9 s, worst 7.5 s; a health check waited 3.4 s |
| Applying a whole new plan | 4.0 s, with no election; at most 8.7 kB to a site |
| Adding one contact | 1.35 s and 0.9 kB to its site; a fleet's first change, 1.2 s and 2.3 kB |
| A replica's restart, until ready | 4.9 s, twice |
| Processor when idle, all three replicas | 0.09 cores |
| Memory of the largest replica, after each phase | 2.9 to 3.3 GB |

With `--phases steady,logbooks --steady 30m`, the ground took 1.2 releases a second for half an hour, which is five times a day's mean. The largest replica had 3.85 GB before and 3.83 GB after, the leader never changed, and all 200,001 rows were right at the end. The machine's load was over 100, so its times show nothing.

One more run, with `--sites 3000 --phases release,failover --repeats 2`, had 750,000 contacts. Every answer was right, and all 300,001 rows were checked at the end. Each cell gives both samples, in seconds:

| A release to 3,000 sites | Saved | Shown on all in contact | An urgent rollback during it: saved | On the wire |
|---|--:|--:|--:|--:|
| Alone | 2.3, 2.5 | 8.3, 11.0 | 0.01, 0.11 | 0.01, 0.12 |
| As the leader is killed | | 11.4, 12.2 | 1.96, 2.21 | 1.97, 2.39 |

There, installing the 100 apps took 322 s, and each release was saved in a median of 2.8 s, at worst 4.6 s. A restart took 5.5 s, and the whole status 10.1 s. The largest replica held up to 5.1 GB after a phase.

## A ground with 20,000 sites

This is one run of `lab ground --sites 20000 --apps 20 --windows 12`, with 2,000 relays. Each replica had 8 of a virtual machine's 32 EPYC cores, and a profiler ran. No leader changed without cause. [The journal](twenty-thousand-sites.md#where-it-stands) has the other phases, and 40,000 sites with three apps.

| Seconds, of three samples | Median | Worst |
|---|--:|--:|
| A release to all: saved | 2.6 | 2.7 |
| Shown on all in contact | 28 | 37 |
| An urgent rollback during it, on the wire | 0.6 | 2.0 |
| The same as the leader is killed | 6.1 | 8.8 |
| Shown, after every trunk was down for 30 s | 36 | 43 |
| A replica's restart | 21 | 35 |

The largest replica held 11.1 GB. At 300 submissions a second, two urgent deploys were shown after 13 and 36 s. After that overload, three rows [still waited](../README.md#known-issues), and the last check of every row did not end.

## 8,000 agents, with the earlier run

This is a fresh draw of `deep-ops` with 200 machines in each of its 40 clusters: a day of 2,063 operations and 150 faults. Sizes and rates were divided by 20. It was played by `lab run --speed 100` on 51 machines. Three of 8 cores ran the ground, at loads of 18 to 34%. The other 48 had 4 cores, at 31 to 60%.

Hosts of relays, controllers and agents also lost power six times, twice with every controller of three clusters. Three more hosts were cut off for two hours of fleet time. No promise was broken. An earlier run had failed, since a relay passed its 5 MB of storage, which has been fixed.

| [Lateness](#lateness), in minutes | Urgent p99 | Urgent mean | Routine p99 | Median of all | Mean of all |
|---|--:|--:|--:|--:|--:|
| Real processes | 32 | 5.3 | 238 | 4.4 | 14.5 |
| The earlier run | 31 | 4.6 | 228 | 3.7 | 13.6 |
| That run, simulated | 13 | 2.4 | 210 | 1.9 | 9.3 |

At this speed, each second that a real processor or disk takes counts as 1.7 minutes.

## A cut bearer

In a like rig that is not in this repository, a bearer of 8 Mbit/s was cut beside a standby with a round trip of 900 ms. An urgent deploy was then shown running after 9.8 s in each of three busy runs, and after 10 to 16 s in three idle ones. With no cut it took 2.3 s. Over TLS, 10 MB cost 1.12 times its size, with the change from UDP.

## From a deploy until it runs

Real processes install and then upgrade three real releases, over a last hop that is always open at 10 Mbit/s: Helm, Python with NumPy, pandas and SciPy, and four npm packages of icons. The baseline hashes the same bytes, runs `zstd -3` (with `--patch-from` for an upgrade), sends the result at that rate, and unpacks it. Each cell is a ratio to the baseline, as the geometric mean of the three.

| | Release | Time, in three runs | Bytes |
|---|---|--:|--:|
| Upgrade | 2.0 | 2.23, 2.36, 2.32 | 0.26 |
| | **3.0** | 0.80, 0.80, 0.93 | 0.42 |
| Install | 2.0 | 1.22, 1.20, 1.25 | 0.87 |
| | **3.0** | 1.00, 1.00, 1.02 | 0.81 |

3.0 sends more bytes for an upgrade here because the link is idle, so a quicker coder gets it there sooner. The two releases ran alternately, by a script that is not in this repository, on 16 cores of a virtual AMD EPYC. The other 16 played the [real day](#on-real-processes). Its host was busy during the last run of 3.0.

## On a machine

For a release of 112,000 small files, of which 200 change, an agent with two cores links the next tree in 1.2 s and reads it in 0.5 s. Writing it whole takes 2.2 s. That is on ext4, on a busy computer: `go test ./internal/content/depot/ondisk -run - -bench Trees`.

Going through `LODESTAR_SERVICE_NAME` adds this to an exchange of 100 bytes, in five runs of `go test ./internal/runtime/forward -run '^$' -bench RoundTrip -benchtime 4000x` on four cores of a busy Xeon:

| Connection | To the median, µs | To p99, µs |
|---|--:|--:|
| Open | 20 to 31 | 27 to 102 |
| New | 63 to 71 | 19 to 181 |

In a sandbox where a direct new connection took four times as long, a new one's p99 rose by 269 to 345 µs.

## IP links, in full

`go test ./internal/dtn/link -run none -bench Bearers` plays the link layer over emulated bearers with a queue of 200 ms, under virtual time, so processors cost nothing. Goodput is a percentage of what the bearer can deliver.

| Rate, round trip | No loss | 1% | 10% | What a download keeps beside bulk |
|---|--:|--:|--:|--:|
| 88 kbit/s, 600 ms | 95 | 89 | 94 | 65 |
| 256 kbit/s, 50 ms | 96 | 95 | 94 | 74 |
| 10 Mbit/s, 50 ms | 96 | 96 | 95 | 97 |
| 10 Mbit/s, 600 ms | 94 | 94 | 93 | 89 |
| 200 Mbit/s, 50 ms | 96 | 94 | 93 | |
| 1.2 Gbit/s, 50 ms | 96 | 93 | 93 | |
| 1.2 Gbit/s, 600 ms | 87 | 83 | 79 | |

As root, `LODESTAR_MEASURE=1 go test ./cmd/lodestar -v -run BesideTCP -parallel 12` runs real processes in network namespaces, joined by a TUN device that adds the rate, delay, loss and a queue of 200 ms. Each cell is one run of a minute's bytes, with twelve runs sharing four cores of a busy machine. The first figure is Lodestar's, from the save until the app starts, on a free bearer whose rate it was not told. The second is that of TCP with BBR on the same path.

| Rate, round trip | No loss | 1% | 10% | Bytes over the release's, with no loss |
|---|--:|--:|--:|--:|
| 88 kbit/s, 600 ms | 90 / 90 | 90 / 91 | 91 / 88 | 1.24 |
| 256 kbit/s, 50 ms | 92 / 96 | 92 / 96 | 88 / 91 | 1.08 |
| 10 Mbit/s, 50 ms | 90 / 94 | 89 / 94 | 90 / 89 | 1.05 |
| 10 Mbit/s, 600 ms | 88 / 81 | 90 / 83 | 87 / 72 | 1.05 |

With `-run OneLineChanges`, at 20 Mbit/s and 50 ms, 19 changes in a row were each shown running after 1.2 to 1.3 s. A second of that is the trial.

With `-run Gigabits`, 1 GB goes from the ground through one relay to another, over loopback. Each site had four cores of a quiet AMD EPYC, in three runs.

| Through the relay | Processor time a byte, sending | Forwarding | Receiving |
|--:|--:|--:|--:|
| 3.4 to 3.7 Gbit/s | 3.8 to 4.4 ns | 5.7 to 6.3 ns | 4.6 to 5.0 ns |

Under virtual time, an idle day costs 447 kB on a bearer behind NAT, and 4 kB on a standby. On a free bearer, the [logbook](../docs/logbook.md) of one computer with one app adds 150 kB a day, in one run of real processes at speed 60. On a paid one it adds nothing.

## 2,000 real sites, in full

This is one run of [`lab ground --real --all-in-contact --steady 45s`](../docs/lab.md#a-wide-fleets-ground), on the wall clock. It had 200 relays, and 2,000 sites that each ran 100 apps of 2 kB. Nineteen sites in twenty were one computer. The leader lost power three times. No answer was wrong, and all 200,001 rows were right at the end.

| Machines | Ran | Load | Most memory |
|---|---|--:|--:|
| 3 of 8 cores | The replicas | 15 to 26% | 4.3 GB |
| 1 of 8 cores | The operators | 17% | 8.5 GB |
| 100 of 2 cores | 20 sites and 2 relays each | 35 to 75% | 6.1 GB |

Each cell gives the median and the worst of three samples, in seconds:

| A release to every site | Saved | Shown running on all | An urgent rollback during it: saved | Started on its site |
|---|--:|--:|--:|--:|
| Alone | 0.66, 0.82 | 5.6, 8.8 | 0.03, 0.07 | 0.07, 0.14 |
| In three waves | 0.71, 0.78 | 10.8, 10.8 | 0.03, 0.10 | 0.08, 0.17 |
| With 1,000 consoles open | 1.16, 1.17 | 7.6, 7.7 | 0.02, 0.26 | 0.15, 0.31 |
| With 1,000 watches | 0.76, 0.86 | 10.2, 10.6 | 0.02, 0.19 | 0.05, 0.35 |
| As the leader loses power | | 8.6, 9.0 | 1.95, 2.15 | 2.04, 2.27 |

Installing all the apps took 147 s, and applying a plan of 500,000 contacts 4.6 s. A release to a few sites was saved in a median of 52 ms, and 238 ms for the worst of 58. With 1,000 readers at once, the last had its first screen in 0.95 s, or a watch's first rows in 10.4 s.
