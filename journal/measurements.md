# The measurements that the long manual held

These tables left the manual when it was [rewritten](manual.md), and stand here as they were. "Now" and "today" mean the build of that day, and the names of pages are the old ones. The current figures are in [docs/figures.md](../docs/figures.md).

## How late releases are

Every figure here is simulated, at commit 1331e10, and does not depend on the computer. lab.md defines pairs, floors and lateness,
and says what is modelled. Times are minutes past the floor. Every run delivered every pair and kept every promise.

### The built-in scenarios

Each row is one run of `lodestar lab sim SCENARIO`.

| Scenario | Pairs | Urgent p99 | Routine p99 | Mean of all | Link GB | Further GB in idle time | Pieces sent again | Bytes per machine per day | Right window | Cautious time held |
|---|---|---|---|---|---|---|---|---|---|---|
| `day-small` | 496 | 8.4 | 274.1 | 16.3 | 1.03 | 0.228 | 0.04% | 2,195 | 97% | 100% |
| `ack-loss` | 247 | 3.8 | 13.8 | 13.2 | 16 | 15.7 | 0.14% | 4,278 | 100% | 100% |
| `deep-ops` | 8,044 | 236.0 | 337.6 | 19.5 | 124 | 47.6 | 0.94% | 1,447 | 96% | 100% |
| `relay-full` | 1,862 | 11.4 | 17.9 | 31.1 | 426 | 119 | 0.03% | 7,483 | 97% | 99% |
| `status-flood` | 1,489 | 37.7 | 37.3 | 8.0 | 2.91 | 0.582 | 0.95% | 219 | 100% | 100% |
| `chaos` | 372 | 266.1 | 531.2 | 69.2 | 0.683 | 0.463 | 0.17% | 1,976 | 91% | 100% |
| `storm` | 942 | 10.2 | 232.6 | 13.7 | 2.1 | 2.66 | 1.06% | 3,735 | 63% | 95% |
| `rush` | 878 | 536.1 | 594.9 | 108.8 | 1.41 | 1.25 | 0.58% | 3,675 | 73% | 99% |
| `drift` | 407 | 270.6 | 416.1 | 38.7 | 1.5 | 0.962 | 0.27% | 3,390 | 58% | 100% |

- **Link GB** counts every hop, both ways, with headers and repair. Spare copies and extra repair take only time that would be idle, and are counted apart.
- **Pieces sent again** reached a site that still held them, as a share of all that arrived. Spare copies are left out.
- **Bytes per machine per day** is all that clusters send, acknowledgements of pieces included. It follows the traffic that a cluster
  receives, not its machines, so it is lowest where machines are many.
- **Right window** is the share of pairs delivered in the window that the ETA named when they were saved. **Cautious time held** is the share
  delivered no later than the window named for the case that one fails.

### Fresh draws

A p99 moves in jumps of a whole gap between windows, about four to nine hours, so one run says little. These rows pool 40 draws of each
scenario, and 6 of `deep-ops`. A draw is a fresh fleet, plan and day of ops of the same shape, made by scripts that are not in this repository.
The scheduler was tuned on other draws. Time that a relay's fault would cost any design is left out.

| Shape | Pairs | Urgent p99 | Urgent mean | Mean of all |
|---|---|---|---|---|
| `day-small` | 20,513 | 414 | 11.4 | 25.4 |
| `ack-loss` | 11,566 | 351 | 14.6 | 34.9 |
| `deep-ops` | 51,388 | 35 | 4.4 | 12.0 |
| `storm` | 30,659 | 478 | 15.5 | 29.7 |
| `rush` | 41,165 | 542 | 34.6 | 52.2 |
| `drift` | 20,693 | 373 | 12.1 | 25.8 |

### What makes a release late

| Cause | Where it shows |
|---|---|
| More bytes wait than a window holds, and the rest take the next | Everywhere. In `ack-loss`, one 1.2 GB change for four clusters is about a fifth of the mean |
| An urgent or small release needs earlier bulk changes that have not arrived | Most of the late urgent pairs that were traced |
| The trunk opens only minutes before the last hop closes | `day-small` |
| A window fails, and its sender is too far away to hear in time | `storm`, and the Mars clusters of `day-small` |
| Replicas are replaced one at a time | `status-flood`, where one app has 200. That rollout alone takes about 37 minutes |
| A relay loses its disk with a window's pieces in custody | `rush` and `chaos` |

## Runs on real processes

These runs use real processes, sockets, disks and bytes; only the radio is emulated. Each is a single run of
`lab run`. Lateness is in minutes past the floor, as lab.md defines it. The scheduler's figures on more
scenarios are simulated, and are in lateness.md.

### Against the last release

Today's program and 7496711 played three fresh draws of `day-small` at `--speed 400`, each draw on its own 8-core virtual machine.
Cells are urgent p99 / routine p99 / mean of all. Every run delivered every pair and kept every promise.

| Draw | 7496711 | Today | Link GB, before and after |
|---|---|---|---|
| 9101 | 15.2 / 282 / 23.8 | 18.6 / 281 / 29.3 | 1.20, 1.31 |
| 9102 | 22.9 / 329 / 14.2 | 17.0 / 278 / 14.1 | 0.94, 1.15 |
| 9103 | 230 / 338 / 29.8 | 230 / 542 / 29.5 | 1.08, 1.36 |

So on these calm days it is no faster. At this speed one wall second counts as 6.7 minutes, and it spends more processor time on each release.
Runs vary widely: on another machine, 7496711 gave a mean of 8.1 for draw 9102. The further bytes include spare copies sent in idle time.

On three other draws and 32 cores, the conventional design (missing chunks, selective repeat, first come first served) had means of 189 to 580,
where an earlier form of this scheduler had 12 to 33.

### The built-in scenarios

At `--speed 100`, each on an 8-core virtual machine. All kept every promise.

| Scenario | Urgent p99 | Routine p99 | Mean of all | Status lateness, p50 |
|---|---|---|---|---|
| `day-small` | 9.4 | 277 | 20.0 | 0.1 |
| `chaos` | 309 | 436 | 51.2 | 0.1 |
| `drift`, with sizes and rates divided by 4 | 9.3 | 10.7 | 5.6 | 0.9 |

The simulator gives a mean of 4.7 for that copy of `drift`.

### Power cuts

Three ground replicas, a relay and three machines, each with a controller and an agent, ran on seven virtual machines.
In under six minutes, power was cut 21 times, and each cut dropped all writes that were not synced: once to the whole ground, five times to the whole cluster,
five times to the relay, and ten times to one replica or machine. Meanwhile four apps of 3 MB were deployed 210 times.

No deploy failed or was lost. None of 205 hooks ran twice, and none of 632 starts was out of order or had a damaged file. 22 of those starts brought back
the last good release in the middle of a rollout. Status never went backward in 434 reads, and every app ended on its newest generation.

### At full scale

These ran on the way to 7496711, and have not been repeated since.

`deep-ops` ran on 197 virtual machines (five of 8 cores, the rest of 2), at `--speed 100`: 40 clusters, 5,704 agents, 2,065 ops
and 150 faults. Sizes, rates and storage were divided by 20, to fit 24 GB of disk on each ground replica. No promise was broken.

| | Urgent p99 | Routine p99 | Mean of all | Median | Status lateness, p50 | Link GB |
|---|---|---|---|---|---|---|
| Real processes | 236 | 522 | 35.7 | 3.9 | 0.6 | 7.67 |
| `lab sim` of the same | 231 | 522 | 33.3 | 2.7 | 0.1 | 7.79 |

8,000 agents ran on 991 virtual machines at `--speed 30`, with one app on every agent. It was upgraded everywhere and then rolled back urgently, while 200 agents
were killed and one cluster's controllers were cut off. All 80 pairs were delivered, with a mean lateness of 38.7 (simulated: 37.0), nearly all of it from replacing
200 replicas one at a time. The checker fails that run, since three instances restarted during its set-up. The likely cause, one port given to two instances, is fixed.

One computer holds about 3,800 nodes, with `GOMAXPROCS=1` and 40 GB of memory, before it meets the kernel's default of 32,768 process ids.

### One release onto many machines

By `lab spread`: seconds from a rollout's opening, with the release whole on the controllers, until it is verified and
started. Every controller and machine is limited to the rate each way.

| Where | Release | Rate, Mbit/s | Machines | One | All | Ratio |
|---|---|---|---|---|---|---|
| 105 virtual machines | 1 GB | 200 | 200 | 46.3 | 107.2 | 2.31 |
| The same, an earlier run | 1 GB | 200 | 200 | 46.6 | cut off at about 107, with 182 done | over 2.3 |
| Namespaces | 1 GB | 1,000 | 15 | 9.0 | 10.5 | 1.16 |
| Namespaces | 80 MB | 40 | 200 | 17.1 | 19.2 | 1.12 |
| Namespaces | 20 MB | 20 | 200 | 8.5 | 10.3 | 1.20 |
| Namespaces | 5 MB | 10 | 200 | 4.3 | 6.6 | 1.55 |

The virtual machines had one core and two nodes each, and a tunnelled network, paced by `--rate`. Their build asked for 8 MiB at a time, not 1.
Even their first machine took 77.6 s, for a reason that is not known.

The namespaces were on one shared 32-core machine, with a kernel limit on each port and data on a RAM disk. All these runs are from before 7496711.

### A 4 GB image

Fifteen conda-forge packages, among them Rust, GCC, MongoDB, Vault and OpenJDK, in zstd layers: 1.2 GB, and 4.0 GB inflated. The upgrade has patch releases of Vault,
OpenJDK, Node.js, Go and libclang, and new times in one more layer. It ran once, through `lab up --speed 10`, on one link of 10 Mbit/s.
Each node had `GOMAXPROCS=4`, on a 32-core machine with a load of 45 to 75. To save space, one ground replica and one controller were stopped, and the stores of the ground and the agent were on a RAM disk.

| Wall seconds | Install | Upgrade |
|---|--:|--:|
| Read, inflate and inspect | 9 | 9 |
| Upload, copy to a second replica, and save | 29 | 7 |
| Make and check the patch | 115 | 104 |
| Cross the link, at ten times its rate | 89 | 1 |
| Apply | 14 | 86 |
| Fetch onto the machine, and unpack | 17 | 14 |
| From the command until it is shown running | 273 | 235 |
| **Patch** | 1,088 MB | 15.4 MB |

| Most memory in MB: anonymous / resident | Install | Upgrade |
|---|--:|--:|
| `deploy` | 130 / 155 | 134 / 158 |
| The ground's leader | 421 / 453 | 644 / 2,645 |
| The other replica | 68 / 99 | 54 / 85 |
| Each controller, in a control group of 512 MB | 62 / 91 | 340 / 540 |
| The agent | 38 / 56 | 44 / 62 |

Memory was sampled four times a second. The resident size counts the program's shared pages and mapped scratch files, which the kernel can take back.
At this speed, processor time weighs ten times more, so the planner chose haste. At the best effort, `patch make` gives 8.2 MB for the upgrade. That took 341 s, with its check, in a control group of 2 GB.

## Capacity

What the ground, a relay and an agent can do, and the memory that they take. All figures are from one 32-core x86-64 virtual machine
with ext4, which other work kept at a load of 15 to 90. A range covers every run. All but the idle agent were measured for 7496711,
which spent less processor time on each release, and did not encrypt.

Each test builds the program as it is packaged, and runs real nodes on loopback, with TLS, Raft and fsync. It takes 1 to 10 minutes
and up to 10 GB in `$TMPDIR`:

    LODESTAR_MEASURE=1 go test ./cmd/lodestar -v -timeout 30m -run NAME

### The ground

These two give each replica a quarter of the cores, at most 8, and the operators' commands the last quarter. The runs below had
3 cores each, under `taskset -c 20-31`. The fleet and the contact plan are those of `deep-ops`, and the test writes the clusters' reports.

| What | Result | Test |
|---|---|---|
| Releases of the `deep-ops` mix, saved and patched | 101,000 to 120,000 a day | `DeepOpsMix` |
| Submit to saved, a 250 MB tar with 1% changed | median 0.31 s, p99 0.40 s | `SubmitToSaved/binary.tar` |
| The same in 16,000 files | median 0.43 s, p99 0.73 s | `SubmitToSaved/tree.tar` |
| The same under gzip | median 1.1 s, p99 1.3 s | `SubmitToSaved/tree.tgz` |

- The mix is 100 of the day's 2,000 deploys, at full size, chosen evenly by their new bytes: 307 MB with 16 MB new, on average. Each goes through `deploy`. They are played a few at a time, and each group is timed until its last patch is made and checked.
- **The lab's new bytes are random, and real programs cost more to patch.** `patch make` takes 10 to 63 s of processor on the nine lighter pairs of patches.md, and 26 s on average. At that rate the leader's 8 cores would patch about 26,000 releases a day.
- A submission is timed from the start of `deploy` to its exit, 100 times. A gzip stream is inflated on one core, which takes about 1.2 s for 225 MB of real files.

### A relay

    go test ./internal/dtn/custody -run - -bench Custody/1000B -benchtime 500000x
    go test ./internal/dtn/custody -run - -bench Custody/262144B -benchtime 8000x
    go test ./internal/dtn/custody -run - -bench Restarts -benchtime 5x

The relay decodes, checks and stores each bundle, and accepts custody after fsync. Each is a patch of its own, and none is forwarded.
Over UDP, a sender in the same process uses loopback and the link's encryption. A node that is slower than its links keeps up to 128 MiB of datagrams waiting.

| Bundles | Over UDP | Handed straight to custody |
|---|---|---|
| 1 kB | 57,000 to 75,000 a second | 77,000 to 81,000 a second |
| Full pieces | 430 to 630 MB/s | 1,130 to 1,380 MB/s |

Its blob store alone syncs 238,000 blobs of 1 kB a second, or 3.0 GB/s of full pieces (`go test ./internal/platform/disk/blobs -run - -bench Put`, medians of 3).

| A restart with a million bundles in custody, with a warm cache | Time |
|---|---|
| 20,000 patches of 50 pieces, and the shipments that list them. Each piece is cut to 1 kB | 0.24 to 0.37 s |
| A million patches of one piece | 1.4 s |

### An idle agent

`IdleAgent` installs and upgrades an app of 250 MB in 16,000 files, with an HTTP health check. It waits 30 s, and then takes the most
that it sees in 250 s. An agent keeps no process besides its apps and their shims, which are not counted here, and gives memory back within 20 s of any work.

| The program's file is | Resident | Proportional (PSS) | Anonymous | Of one core |
|---|---|---|---|---|
| The agent's alone | 19.4 MB | 17.5 MB | 10.7 MB | 0.09% |
| Shared with other nodes, as in the lab | 25.1 MB | 13.4 MB | 11.5 MB | 0.08% |

### Peak memory

Memory follows the count of files, and hardly their size. With more than about 550,000, expect a controller to pass 512 MB.

| Resident, in MB | `deploy` | Ground | Controller | Agent | `patch make` | `patch apply` | Test |
|---|--:|--:|--:|--:|--:|--:|---|
| 500,000 small files, installed and upgraded | 371 | 802 | 466 | 308 | 857 | 377 | `HalfAMillionFiles`, on tmpfs |
| A 4 GB archive, installed and upgraded | 124 | 343 | 248 | 67 | | | None: `lab up --speed 50`, on tmpfs, with two replicas in each group |
| Two first installs of 700 MB at once | | 338 | | | | | `TwoLargeBuilds`, on tmpfs, with `GOMAXPROCS=8` |

Of the 4 GB archive, 3.25 GB is random and the rest real programs. Its upgrade had 32.5 MB of new bytes, and took 33.7 MB on the link
(`lodestar_link_sent_bytes_total`), besides repair sent in idle time.

A node's patches share one allowance of memory.
Every node but a relay, and `deploy` and `patch`, keep their garbage to 64 MiB or 15% of what is live. Setting `GOGC` turns that off.

## The ground

Real processes on loopback, on one 32-core x86-64 machine that was shared with other work. Each is a single run.

| Figure | Measured | Method |
|---|---|---|
| Longest wait at 100 submissions a second when the leader is killed | 58 ms, none lost or doubled | `go test ./cmd/lodestar -v -run NoSubmissionIsLost`: 500 submissions, from clients that begin on the leader |
| The same when it is frozen | 1.65 s | The same |
| Reads with a month of history | 3.2 ms at p50, 43 ms at p99; the slowest kind, 79 ms at p99 | `LODESTAR_MEASURE=1 go test ./cmd/lodestar -v -run Month`: the fleet, plan and ops of `deep-ops`, 61,950 generations with tiny releases, 400 more waiting. 300 operators each hold a watch and read every 3 s. The test signs the clusters' reports itself |

The ledger grows by about 0.8 kB for each submission to three clusters with a small spec: 0.6 GB a year at 2,000 a day.

### Piles and patches

| Figure | Measured | Method |
|---|---|---|
| The leader's processor time for a deploy and its patch, behind 100, 400 and 800 others | Ordinary: 29, 32, 26 ms. Required: 27, 47, 64. Staged: 44, 52, 63. Held, on two clusters: 58, 69, 72 | Tiny distinct releases for a cluster that is down; the mean of 20 |
| The slowest `status` after all patches are lost, with 900 waiting | 78 ms | The three replicas restart with their patches deleted |
| An urgent rollback, with 300 watchers and 300 patches unmade | 0.4 s; 0.3 s with no watcher | The fleet of `deep-ops`, with the three replicas on three cores in all |
| Peak memory for eight upgrades of 55 to 265 MB at once | 0.93 GB on the leader, 0.36 GB on a controller | Real releases, through `lab up` with `GOMAXPROCS=16` |
| Guesses within a factor of two of the best patch | 19 of the 24 pairs that they were fitted to; the rest 0.3 to 4.7 times. 6 of 6 others | With no earlier patch of the app. The others are Lodestar's own program and source, and an install of PostgreSQL. A guess took up to 1.3 s |

### A winter

Simulated: the busiest cluster of `deep-ops`, with three machines, its three relays and no faults. The day's 587 deploys to it are
repeated for 180 days, none of them required, and the plan has no contact with it after the first. Its 65 apps come to 30 GB.

| After day | 30 | 91 | 151 |
|---|--:|--:|--:|
| Generations in memory | 1,110 | 1,110 | 1,110 |
| Releases on each replica | 70.9 GB | 73.8 GB | 74.4 GB |
| Patches | None | None | None |

The patches for its return take 42 GB. An urgent fix that was saved a minute before the silence ended ran nine minutes into the
first window that could carry it, and no promise was broken. The run took 654 s of processor; the same days in contact were stopped unfinished after 2,200 s.

An outage that the plan lacks costs more, since the cluster may be hearing and is sent everything: 60 days of one were stopped unfinished after 1,780 s.
`go test ./internal/lab/sim -run LevelsOff` plays a small winter of each kind.

## Efforts

The ground chooses one for each patch.

| Effort | `patch make` | New bytes that take the strong coder; the rest take zstd |
|---|---|---|
| Best | | All |
| Quick | `--quick` | 32 MiB, or 20 MiB when the changed files exceed 64 MiB |
| Fast | `--fast` | 512 KiB. The search is shallow, and nothing is opened that has no earlier self |

| Bytes, and processor seconds to make and to apply | Best | Quick | Fast |
|---|--:|--:|--:|
| terraform, first install | 12,319,944; 332; 125 | 19,396,832; 12; 1 | 22,396,639; 5; 1 |
| uv 0.11.1 → 0.11.2 | 776,778; 63; 18 | 804,436; 78; 21 | 859,271; 55; 18 |

These are single runs on a busy machine. A program that changed all over takes about as long at any effort, since its edits always take the strong coder.

## Patches

Each patch was made in a cgroup of 1,000 MB and applied in one of 256 MB, page cache included, with `GOMAXPROCS=4`. Sizes are in bytes. Make and Apply
are the whole command's seconds, and in brackets the processor's; `make` includes its check. They are single runs at low priority, on a 32-core AMD EPYC
that other work kept at a load of 50 to 80. At a load of 35, terraform was applied in 35 s. Best tool is the smallest patch by public tools between the two tars,
and Gain is that over Lodestar's. They do not inflate, which is most of the gain on images, packages and Go programs with DWARF. To measure other pairs, beside xdelta3, bsdiff and zstd:

    go run ./internal/lab/patchbench -lodestar ./lodestar PAIRS    # each PAIRS/NAME has 1.tar and 2.tar

Heavy releases, on which the engine was tuned. The tools are HDiffPatch and, on most, xdelta3, bsdiff and zstd; for a first install, xz. Saved is the seconds that the patch saves
over `zstd -9` of the release, at 1 Mbit/s. Images are rebuilt with their layers inflated. The geometric mean of Gain is 11.3×.

| Pair | Release | Best tool | 7496711 | Now | Gain | Make | Apply | Saved |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| traefik 3.6.9 → 3.6.12 | 265 MB | 52,752,932 | 57,020,462 | **404,919** | 130.3× | 110 (112) | 72 (44) | 706 |
| traefik 3.6.12 → 3.7.1 | 266 MB | 56,636,944 | 60,428,723 | **1,960,509** | 28.9× | 235 (288) | 67 (81) | 700 |
| libLLVM 20.1.3 → 20.1.4 | 185 MB | 2,096,327 | 1,514,785 | **9,295** | 225.5× | 13 (27) | 5 (5) | 400 |
| Deno 2.9.4 → 2.9.5, arm64 | 85 MB | 10,992,340 | 4,181,368 | **3,787,145** | 2.9× | 72 (149) | 24 (57) | 259 |
| Node.js 22.15.0 → 22.20.0, seven patches | 177 MB | 18,570,457 | 4,897,925 | **3,900,116** | 4.8× | 281 (472) | 138 (166) | 2,017 |
| NumPy, pandas and SciPy, a newer series of each | 184 MB | 10,671,735 | 5,921,326 | **4,662,458** | 2.3× | 100 (276) | 65 (119) | 299 |
| Image with zstd layers | 57 MB | 26,099,146 | 26,090,262 | **22,264** | 1,172.3× | 17 (30) | 9 (9) | 456 |
| Image of Helm, from one of kubectl | 18 MB | 17,280,232 | 8,355,759 | **3,777,354** | 4.6× | 95 (229) | 50 (87) | 111 |
| Eight .deb files | 40 MB | 38,197,854 | 38,195,365 | **2,838,493** | 13.5× | 107 (251) | 70 (117) | 299 |
| Three .conda files | 41 MB | 34,956,086 | 35,126,181 | **1,249,480** | 28.0× | 119 (197) | 54 (81) | 316 |
| squashfs with xz | 55 MB | 30,082,989 | 30,073,057 | **2,312,438** | 13.0× | 125 (230) | 46 (88) | 413 |
| ext4 image | 252 MB | 6,227,007 | 5,674,725 | **1,756,049** | 3.5× | 57 (114) | 26 (41) | 389 |
| terraform 1.14.7, first install | 112 MB | 20,875,128 | 27,428,660 | **12,319,944** | 1.7× | 198 (507) | 94 (204) | 120 |
| Synthetic bfloat16 weights, first install | 128 MB | 91,458,356 | 100,973,193 | **84,162,172** | 1.1× | 10 (31) | 3 (11) | 130 |
| Their synthetic fine-tune | 128 MB | 44,588,776 | 51,203,639 | **31,344,046** | 1.4× | 10 (34) | 3 (9) | 552 |

Lighter releases, on which it was also tuned. The tools are xdelta3 `-9 -S lzma`, bsdiff, and `zstd -19 --long=30 --patch-from`. The mean of Gain is 25×, and patches are 23% smaller than at 7496711.

| Pair | Release | Best tool | 7496711 | Now | Gain | Make | Apply |
|---|--:|--:|--:|--:|--:|--:|--:|
| TypeScript 5.8.3 → 5.9.2 | 24 MB | 189,767 | 117,681 | **99,591** | 1.9× | 26 (24) | 9 (6) |
| PostgreSQL 17.9 → 17.10 | 20 MB | 749,687 | 44,666 | **34,567** | 21.7× | 9 (10) | 4 (3) |
| etcd 3.4.15 → 3.4.16 | 55 MB | 10,323,463 | 93,427 | **70,376** | 146.7× | 26 (38) | 12 (11) |
| kubectl 1.32.2 → 1.32.3 | 114 MB | 124,436 | 2,000 | **1,646** | 75.6× | 13 (22) | 4 (5) |
| Groovy 5.0.3 → 5.0.4 | 38 MB | 1,119,109 | 88,743 | **75,328** | 14.9× | 8 (17) | 4 (6) |
| Next.js 15.5.6 → 15.5.7 | 138 MB | 101,603 | 25,003 | **20,218** | 5.0× | 10 (13) | 5 (5) |
| Image with the kubectl and Next.js upgrades as gzip layers | 73 MB | 60,913,113 | 29,178 | **22,263** | 2,736.1× | 19 (34) | 12 (11) |
| Python with NumPy 2.4.2 → 2.4.3, pandas 3.0.1 → 3.0.2 | 220 MB | 188,678 | 59,885 | **31,624** | 6.0× | 13 (17) | 8 (8) |
| uv 0.11.1 → 0.11.2 | 60 MB | 5,428,506 | 931,522 | **776,778** | 7.0× | 30 (63) | 11 (18) |

It was not tuned on these. Without Vault, the mean of Gain is 6.0×, and patches are 14% smaller than at 7496711.

| Pair | Release | Best tool | 7496711 | Now | Gain | Make | Apply |
|---|--:|--:|--:|--:|--:|--:|--:|
| esbuild 0.28.1 → 0.28.2, arm64 | 10 MB | 394,682 | 118,124 | **98,936** | 4.0× | 12 (18) | 5 (6) |
| Biome 2.6.11 → 2.6.12, arm64 | 79 MB | 7,256,951 | 1,558,504 | **1,353,861** | 5.4× | 56 (103) | 33 (49) |
| Redis 8.6.1 → 8.6.2 | 32 MB | 883,043 | 76,663 | **67,960** | 13.0× | 21 (18) | 6 (5) |
| Helm 4.1.1 → 4.1.3 | 63 MB | 10,811,747 | 3,161,884 | **2,735,358** | 4.0× | 85 (172) | 55 (69) |
| Maven 3.9.15 → 3.9.16 | 11 MB | 1,415,410 | 90,224 | **80,187** | 17.7× | 8 (9) | 5 (4) |
| react-dom 19.3.0 → 19.3.1 | 8 MB | 1,884 | 945 | **786** | 2.4× | 2 (2) | 1 (1) |
| Vault 1.21.3 → 1.21.4 | 409 MB |  | 30.8 million | **430,709** |  | 178 (139) | 82 (41) |

A library of 1.26 GB (libLLVM with a section of other programs added) was patched within the same limits of memory.

The lab's generated artifacts, by `patchbench -generate KIND:SIZE:CHANGE`, with no limit on memory:

| Kind | Size | New bytes | Patch less new bytes | Make, s | Apply, s |
|---|--:|--:|--:|--:|--:|
| `binary` | 1 MB | 1,000 | 46 | 0.0 | 0.0 |
| `tree` | 50 MB | 5,000 | 45 | 0.1 | 0.1 |
| `tree` | 50 MB | 15,000,000 | 1,740 | 0.5 | 0.2 |
| `image` | 400 MB | 20,000,000 | 1,902 | 0.8 | 0.4 |
| `model` | 200 MB | 60,000,000 | 5,382 | 1.4 | 0.5 |

A change to an app's `env` alone needs no patch. Under `lab up`, with a relay that is always in contact, the ground's `link_sent_bytes_total` rose by 634 bytes
of payload until it ran, and by 142 more for the custody signals of the reports that followed.

## Packages and disk images

Ten Debian 12 packages (OpenSSH, curl, nginx, Redis, PHP and others) at two successive versions, 43 MB of files, packed in each way.
Nothing was tuned on them. Sizes are in bytes, and zstd is `zstd -9 --long=28 --patch-from`. Apply is `lodestar patch apply` with `GOMAXPROCS=4`,
in seconds of processor time on an AMD EPYC at twice its cores' load, and its peak resident memory. Each is a single run.

| Packed as | Release | zstd | Lodestar | Above the files, of the release | Apply |
|---|--:|--:|--:|--:|--:|
| The files | 43.2 MB | | 295,925 | | 7 s, 161 MB |
| `.deb`, as published | 12.4 MB | 11,570,051 | 619,642 | 2.6% | 24 s, 271 MB |
| `xz --x86 --lzma2=preset=9e`, in blocks | 12.1 MB | 11,211,756 | 682,054 | 3.2% | 29 s, 208 MB |
| xz by 7-Zip | 12.3 MB | 11,350,984 | 729,464 | 3.5% | 30 s, 204 MB |
| xz by `ulikunitz/xz` | 14.8 MB | 14,005,842 | 391,846 | 0.6% | 23 s, 205 MB |
| `zstd -3` | 16.8 MB | 15,105,631 | 566,138 | 1.6% | 21 s, 154 MB |
| `zstd -22 --long=27` | 12.9 MB | 11,302,013 | 672,188 | 2.9% | 27 s, 206 MB |
| zstd by `klauspost/compress` | 15.9 MB | 14,093,648 | 549,439 | 1.6% | 24 s, 197 MB |
| `bzip2` | 16.3 MB | 16,268,258 | 327,668 | 0.2% | 14 s, 169 MB |
| squashfs, zstd | 15.6 MB | 10,284,698 | 446,689 | 1.0% | 14 s, 177 MB |
| squashfs, gzip | 16.7 MB | 11,101,036 | 298,584 | 0.0% | 14 s, 159 MB |
| ext4 | 126 MB | 7,049,177 | 306,559 | 0.0% | 7 s, 181 MB |

| The same `.deb` files | Patch | Apply |
|---|--:|--:|
| With `--quick` | 689,041 | 16 s, 230 MB |
| With `--fast` | 2,077,023 | 8 s, 246 MB |
| As a first install | 8,476,961 | 119 s, 215 MB |

## Links

These are simulated, with the link's real logic and a window every six hours: `go test ./internal/dtn/link -run - -bench 'Saturated|Release' -benchtime 1x`.
Goodput is the share of a full link's rate that delivers bundles, over ten windows from a cold start; headers limit it to 0.961.
Missed pieces were sent, but not complete when their window closed. The last column is a 5 MB release on an idle link: its 99th percentile of time past a perfect link, in 1,000 trials.

| Delay, window | Rate | Loss, fade | Goodput | Pieces missed, per million | Release |
|---|---|---|---|---|---|
| 22 min, 30 min | 250 kB/s | 0.5%, 3 | 0.917 | 1 | 3 s |
| 22 min, 30 min | 250 kB/s | 3%, 8 | 0.870 | 32 | 4 s |
| 22 min, 30 min | 32 kB/s | 0.7%, 5 | 0.909 | 7 | 18 s |
| 22 min, 30 min | 32 kB/s | 3%, 8 | 0.866 | 82 | 25 s |
| 6 s, 10 min | 32 kB/s | 0.2%, 3 | 0.949 | 20 | 23 s |
| 6 s, 30 min | 100 kB/s | 3%, 8 | 0.927 | 183 | 28 s |

On real sockets, through the emulator to two replicas, one link carries 330 MB/s of pieces, or 310,000 bundles of 1 kB a second
(`go test ./internal/dtn/udp -run - -bench Link`, on a shared 32-core EPYC with a load of about 40).

### Beside ION

Seconds until 15 incompressible releases of 0.1 to 3 MB (12.1 MB) have crossed two hops, as median / worst / an urgent 0.5 MB that comes 8 s into the first window.
Lodestar ran under `lab run` at speed 1, until each app started, with fades of 5 datagrams; lossy rows are medians of three runs. ION 4.1.3 ran LTP over UDP, until each file was written.
ION was measured earlier, and the sizes between the least and the largest were chosen anew for Lodestar, so compare the medians loosely.

| Delay | Windows; the second hop's opens at | Rate (25 kB/s back) | Loss | Lodestar | ION |
|---|---|---|---|---|---|
| 33 s | 45 s in 120; 80 s | 125 kB/s | 0 | 135 / 377 / 110 | 131 / 368 / 109 |
| | | | 1% | 135 / 381 / 110 | 267 / 596 / 227 |
| | | | 5% | 135 / 383 / 110 | 476 / 746 / 466 |
| 12 s | 20 s in 60; 35 s | 250 kB/s | 0 | 58 / 184 / 42 | 57 / 180 / 42 |
| | | | 5% | 58 / 229 / 42 | 228 / 588 / 221 |
| 1 s | 20 s in 60; 35 s | 250 kB/s | 0 | 48 / 170 / 31 | 47 / 171 / 31 |
| | | | 5% | 49 / 174 / 31 | 53 / 219 / 38 |
| 1 s | always open | 250 kB/s | 0 | 12 / 59 / 9 | 12 / 62 / 9 |
| | | | 5% | 21 / 67 / 9 | 24 / 72 / 16 |

## Replication

| Figure | Value | Command, in `internal/platform/replica` |
|---|---|---|
| New leader after a kill, median and worst of 100, simulated | 46 ms, 51 ms | `go test -v -run LeaderIsReplaced` |
| After a freeze or a cut | 1.46 s, 1.57 s | the same |
| After the leader's disk fills | 1.55 s, 1.56 s | the same |
| Next commit after the leader stops, real, 10 runs | 36 ms | `go test -v -run RealGroup` |
| One client's commit of 200 bytes, real | 0.6 ms | `go test -run - -bench Commit` |
| Commits a second from 64 clients, real | 31,000 | the same |

"Real" is three replicas in one process with Pebble and TLS over loopback, on five cores of a shared, loaded 32-core x86-64 machine.

`go test -run Random -seeds 10000` plays drawn faults. `LODESTAR_TEST_LOG=1` prints the replicas' logs.

## Containers

On a 32-core x86-64 machine that was shared with other work.

| What | Measured | Method |
|---|---|---|
| Unpacking an image of 73 MB, which holds 274 MB in 8,200 entries | 1.6 to 2.0 s | Three runs, in the page cache |
| Checking it before a start | 0.20 to 0.24 s | The same. An agent uses at most 4 cores, so it may take longer |
| The shim above an instance | 3.5 MB private, 5 MB resident | `RssAnon` and `RssFile` above an idle process after 10 s, three runs under `lab up` |

## The console

From following a link until the page is painted takes 22 to 138 ms on `deep-ops` (40 clusters, 260 apps, 400 deploys waiting), and at most 170 ms with each app on every cluster.
A whole reload takes 228 to 241 ms. These are medians of five, by `LODESTAR_MEASURE=1 go test ./cmd/lodestar -v -run ConsoleSpeed`, in headless Chromium with no GPU, on loopback, on a
32-core AMD EPYC that other work kept fully busy. The ground is real, releases are tiny, and the test signs the clusters' reports.

With 300 consoles open on Today and a deploy every 4 s, the ground's reads take 3.4 ms at p50 and 109 to 131 ms at p99
(three runs of `-run EveryConsole`: API clients make the page's requests to `deep-ops`; the same machine, overloaded, at a load average of 34 to 38).
That misses the test's bound of 100 ms.
A tab that is out of view asks for nothing.

## What the simulator modelled

| Part | Model |
|---|---|
| Releases | A list of the bytes that `lab run` would generate from the scenario's seed. A patch is the bytes that its bases lack, plus 0.01% and 60 bytes, which a test holds within 1% of the real patcher. A first install draws on other images, as on a real ground. Changed chunks count twice their new bytes |
| Pieces | Twelve real bytes each, under the real Merkle proofs. The links and relays count their full size |
| Work | Chunking 500 MB/s, checking 1.5 GB/s, laying out 300 MB/s, the LAN 100 MB/s. Building 50 MB/s and applying 100 MB/s of changed chunks, four builds at once. Protocol logic takes no time |
| Disk | A sync takes 1 to 8 ms. A relay's peak counts its pieces in 4 KiB blocks, and not its state |
| LAN | Under a millisecond. Silence is noticed in 1.5 s between replicas and 4 s for an agent |
| Apps | Healthy a second after the start, unless broken. They crash only by `crash-apps` |
| Signatures | Real, but one that a site really made is recognised without being checked again |

HTTP, TLS, the real stores and patch formats, and the process runtime are not run. `lab run` covers those.

## The simulator's speed

A run uses one core, and the garbage collector others. It asks Linux for huge pages. These times are from a 32-core AMD EPYC.
The first row is the mean of two runs and the second is one run, on a nearly idle machine and an earlier build. The third is from a busy machine.

| Run | Callbacks | Seconds | CPU seconds | Peak memory |
|---|---|---|---|---|
| `deep-ops` | 11 million | 102 | 135 | 2.0 GB |
| `deep-ops --tile 10` (400 clusters, 57,040 machines, 20,650 ops) | 107 million | 1,304 | 1,815 | 18.5 GB |
| `--draw 10000 --jobs 12` | | 169 | 1,900 | |

The tiled run kept every promise. Its copies share the ground but no link, so this tests the ground's logic, not a fuller network.

## Gateways

The tests reproduce the integrity blocks of RFC 9173's examples A.1, A.3 and A.4, have Wireshark read bundles and a TCPCL session, and deploy across a
relay that drops every seventh bundle while the ground's leader is killed. Once, outside the tests, deploys, a rollback, their status and a plan of 54,000 contacts
crossed ION 4.1.3 over STCP, and HDTN 1.3.1 over TCPCL and over STCP.

Confidentiality blocks and key wrapping are not implemented.


## The page of figures, before the fixes in bugs/

Unless a section says otherwise, a figure is one run on a shared, busy 32-core AMD EPYC virtual machine. A method that begins with `-run` follows `LODESTAR_MEASURE=1 go test ./cmd/lodestar -v -timeout 30m`.

### Lateness

Lateness is how long after an empty message could have arrived a generation runs on all its replicas. It is in minutes, over every deploy or rollback and each of its clusters.

These are simulated, by `lodestar lab sim`. A p99 moves in jumps of a whole gap between windows, so each row pools 40 fresh draws of a scenario's shape, or 6 of `deep-ops`. The draws are made by scripts that are not in this repository, and the scheduler was tuned on others, but for three constants. Builds that should be equal differ by 3%, and by 5% in the urgent mean. Time that a relay's fault would cost any design is left out.

| Shape | Urgent p99 | Urgent mean | Mean of all |
|---|--:|--:|--:|
| `day-small` | 295 | 8.7 | 24.5 |
| `ack-loss` | 358 | 15.9 | 35.2 |
| `deep-ops` | 34 | 4.7 | 12.0 |
| `storm` | 449 | 13.8 | 27.9 |
| `rush` | 499 | 26.9 | 47.5 |
| `drift` | 327 | 11.9 | 25.3 |

On further draws that nothing was tuned on (80 of each, or 8), the mean was 0.85 of 7496711's on `day-small`, 0.96 on `ack-loss`, 0.88 on `deep-ops`, 0.87 on `storm` and 0.77 on `rush`. The urgent p99 was 0.82, 1.10, 0.97, 1.00 and 0.89 of it. Links carried 18% to 58% more bytes, counting spare copies.

Most lateness comes from more bytes waiting than a window holds, and from urgent releases that need earlier bulk changes.

Forecasts named the right window for 92% to 96% of deliveries on the first three shapes. The time given for a failed window held for at least 95% on all.

On real processes, three fresh draws of `day-small` gave these (`lab run --speed 400`, on 8 cores of a quiet machine, one run each). Fewer windows are missed than with 7496711, but the median is later. At this speed a minute is 150 ms.

| Program | Means | Medians |
|---|---|---|
| This one | 14.8, 28.9, 37.5 | 5.8, 12.7, 7.2 |
| 7496711 | 22.6, 26.7, 42.7 | 4.5, 9.2, 5.9 |

A full link of 22 minutes' delay delivers 87% to 92% of its rate as bundles, at 3% to 0.5% loss (simulated: `go test ./internal/dtn/link -run - -bench Saturated -benchtime 1x`).

### Patches and the ground's throughput

Each patch was made by `patch make` in a control group of 1,000 MB, and applied in one of 256 MB, with `GOMAXPROCS=4`. The best tool is the smallest of xdelta3, bsdiff and zstd between the two tars; they do not inflate, which is most of the gain on packages and Go programs. Times are processor seconds. `go run ./internal/lab/patchbench` measures other pairs.

| Upgrade, not tuned on | Release, MB | Best tool, kB | Lodestar, kB | Make | Apply |
|---|--:|--:|--:|--:|--:|
| esbuild 0.28.1→0.28.2 | 10 | 395 | 99 | 18 | 6 |
| Biome 2.6.11→2.6.12 | 79 | 7,257 | 1,354 | 103 | 49 |
| Redis 8.6.1→8.6.2 | 32 | 883 | 68 | 18 | 5 |
| Helm 4.1.1→4.1.3 | 63 | 10,812 | 2,735 | 172 | 69 |
| Maven 3.9.15→3.9.16 | 11 | 1,415 | 80 | 9 | 4 |
| react-dom 19.3.0→19.3.1 | 8 | 1.9 | 0.8 | 2 | 1 |

The geometric mean of the gain is 6.0. On 15 heavy releases that it was tuned on, among them images, packages, disks and weights, it is 11.3.

The rest of this section is from a quiet machine. On four fresh upgrades, patches are 6% to 30% smaller than those of 7496711, and take 1.4 to 2 times its processor time (medians of three). One patch was 14% larger, and the engine was then changed for it.

With 8 cores a replica, the ground saves and patches 22,600 real releases a day (`-run RealReleases`, with `LODESTAR_PAIRS=DIR`). Those are the 30 upgrades that the engine was tuned on, equally weighted, each deployed three times at once; only the first uploads its bytes. Such a queue gets quicker patches, here 2.3 times the bytes, which are made again when the ground is idle. The leader peaked at 1.0 GB resident, and at 1.5 GB in a second run. By the same test, one upgrade of a real 4.7 GB image took 123 s and 1.1 GB resident, for a patch of 5 MB at the fast effort.

### Piles and command times

- Saving a 250 MB tar with 1% changed took a median of 0.31 s with 7496711, and 1.1 s under gzip (`-run SubmitToSaved`, 100 times).
- With a month of history and 300 operators watching, reads take 3.2 ms at p50 and 43 ms at p99 (`-run Month`). With 300 consoles, p99 is 30 to 81 ms (`-run EveryConsole`, three runs on a busy machine).
- At 100 submissions a second, killing the leader delays one by at most 58 ms, and freezing it by 1.65 s (`-run NoSubmissionIsLost`).
- `apply` of 2,000 unchanged apps, of 1.07 GB in all, takes 3.7 to 4.0 s if each is a tar.gz, and 5.5 to 5.7 s if a directory (three runs each; the client and the ground shared two cores with two spinning processes).
- The ledger grows by about 0.8 kB for each small deploy to three clusters.
- A deploy and its patch take 50 to 60 ms of the three replicas' processors with 100 generations waiting, and 54 to 61 ms with 800, be they ordinary, required, staged or held. After a restore they take 58 to 65 ms, and `status` at most 29 ms (`-run BehindAPile`).
- With 2,000 apps in place of 200, and ten times the history, a call about one app takes as long as before. The whole status takes 87 ms, against 9.5, and a backup 259 ms, against 35 (`-run Tenfold`).
- Through 180 days of silence with 587 deploys a day to 30 GB of apps, the ground levels off at 1,110 generations in memory and 74 GB of releases, and in an outage 46 GB of patches. An urgent fix lands in the first window that can carry it. Simulating that took 10 minutes of processor for a planned silence. For an outage it took 43, and over 65 in a repeat that was stopped; ten days of outage cost 1.3 times as much as in contact (`LODESTAR_WINTER_DAYS=180 go test ./internal/lab/sim -v -timeout 0 -run WinterOfDeepOps`).

### Many machines and relays

Each row is one run of `lab run`, on a fresh draw. The first two ran at `--speed 100` on 30 virtual machines, with sizes and rates divided by 20 and 10. The third ran at `--speed 30` on 40, and the last two at `--speed 100` on the one busy machine. No promise was broken.

| Scenario | Urgent p99 | Mean of all | The same, simulated |
|---|--:|--:|--:|
| `deep-ops` | 228 | 25.7 | 21.4 |
| `status-flood`: 8,000 agents | 351 | 18.5 | 13.4 |
| 8,000 agents upgraded and rolled back one at a time, with a cluster cut off | 43 | 50.5 | 41.1 |
| `storm` | 236 | 25.2 | 17.6 |
| `drift` | 12 | 18.9 | 15.0 |

- Clusters send 201 bytes for each machine in a day of `status-flood` (`lab sim`).
- A 1 GB release reached 200 machines in 71 s, and one in 45 s, with each port limited to 200 Mbit/s (`lab spread`, on 40 virtual machines).
- A relay accepts and forwards 31,000 to 32,000 bundles of 1 kB a second, over loopback with fsync (three runs on a quiet machine: `go test ./internal/dtn/custody -run - -bench 'Forwards/1000B' -benchtime 400000x`). With a million bundles, 7496711 restarted in 1.4 s (`-bench Restarts`).
- An idle agent takes 19 MB and 0.09% of a core (`-run IdleAgent`), and each instance's parent 5 MB.
- Memory follows a release's count of files. For 500,000, 7496711's ground peaked at 802 MB, a controller at 466 MB and an agent at 308 MB (`-run HalfAMillionFiles`).

### Fault checks

Of 50,070 fresh seeds of the widest range (`lodestar lab sim --draw`, from 70,000,001), five failed, and one of the sweep before. Five of the six are mended, each with a test. Seed 70008658 still fails, at [the limit](../docs/promises.md#limits) of the crew's override. That sweep has not been repeated.

On twelve virtual machines, power was cut nine times during 461 deploys: to the ground, to a relay, and to a whole cluster as standbys replaced two dead controllers. Each cut dropped all writes that were not synced. No deploy was lost, no hook ran twice, no start was out of order or damaged, and status never went backward.

A model that did not write the code checked 12 runs of real processes with its own clients and checker: 3,029 operations under 668 faults, with partitions, full disks, wrong clocks and restores, and in four runs an upgrade from 7496711, back, and up again. None broke the five promises; one started a scheduled job during a hold, which is mended.
