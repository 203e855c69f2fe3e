# The goals that were missed

Each row has the last figure, and links to its method. A goal that is not here was met, or was dropped with its feature.

## 4.1

These stand after the first stage on bugs, and the one on speed. [The checks](checks-of-4.1.md) have the runs.

| Goal | Result | What holds it |
|---|---|---|
| A restore goes on with one controller dead | [Built, and undone](bugs/restore-waits-for-a-dead-controller.md) | It loaded an older dump where the packer was no keeper |
| Code returns with its Files after a lost disk | [Built](bugs/rolled-back-code-stays-down-after-a-loss.md), unless the Files have had two generations since | Not traced |
| The search finds no wrong history | 13 are known, in `pairs` and `files`. The three largest families were not played whole again | [The search](the-short-histories.md) lacks jobs. No sample ran beside 4.0, and the changes were not taken out one by one |
| An urgent rollback is saved within 2 s at 10,000 sites | 1.0 to 2.7 s beside most commands, 4.7 s beside `apply`, and 8.7 s beside a hotfix. One run, on four busy cores | Two readings are still on the loop. A wide hotfix is now overtaken, which was not timed again |
| An urgent deploy shown in 5 s, at 40,000 sites and 300 submissions a second | [3.3 s, and 7.8 at worst](urgent-under-overload.md), in one run with three apps | No report is decided during a wide decision |
| Half an hour there at five times the mean rate | Ten and a half minutes, with every row right | One run could take 15 minutes. An urgent deploy waited 37 s behind an urgent release to all |
| `relay-full`: an urgent p99 of 7 minutes | [13.6, against 4.0's 26.7](decoding-before-urgent-work.md#fresh-draws) | Hundreds of megabytes of earlier versions on the last hop |
| `deep-ops`: 0.7 of 4.0's urgent mean | [1.00](decoding-before-urgent-work.md#fresh-draws) | Earlier versions that do not fit their window |
| `ack-loss`: 0.88 of 4.0's link bytes, and no later | [A rule gave 0.91, and was taken out](idle-repeats.md) | The mean was 1.04 of 4.0's, and the urgent mean 1.17 |
| Real software: installs and upgrades in 1.9 and 0.7 of the best tool's time | [Five installs take 2.2 to 2.4](the-bytes-way.md#whole-installs), and [one upgrade 0.63 to 0.83](spare-trees.md#timed-again-on-a-quiet-computer). The other upgrades were not timed | Eight nodes share eight cores, and the link begins only after the save |
| One agent's processor time: 0.7 of 4.0's for an upgrade, and 0.3 for an edit | [0.60 and 0.46](spare-trees.md#timed-again-on-a-quiet-computer) with deploys seconds apart; about 0.3 for an edit once the spare is ready | The reading that each start is promised, and making the spare |
| Each change's own gain, and a tester for each | Several were timed only together. [Some late fixes had no tester](checks-of-4.1.md#the-stage-on-speed) | Time, and one place for testers while seven lanes worked |
| 200 machines: an install, an upgrade and an edit in 3, 5 and 6 times the limit, with 2 as the aim | [2.0, 6.1 and 3.9](the-site-of-200.md), against 4.0's 2.6, 7.7 and 12 on the same computers. One upgrade of three took 9.8 | A line moves at 15 to 20 MB/s, files are laid out only afterwards, each machine fetches the whole manifest, and one stalled disk holds up its line |
| The brief's fleet at real sizes | [A day with every promise kept](the-full-day.md), at a fifteenth of the sizes and 90 times the speed | A ground replica would need about 340 GB, and had 25 |
| The seeds draw own artifacts, and check that a refused request saved nothing | Not built | Tests of the ledger and of three replicas do |
| One function says what a change of keys does | Only who stays admitted, and only for `keys revoke` | No time |
| 20,000 drawn histories of keys | 7,000 on earlier commits, and 120 on the last rule | No time |
| 200 deploys of large apps leave every replica whole | Not run | No time |
| Every open bug has a test that is expected to fail | About two in five have one | The rest were found by reading, seen once, need load, or came in the last minutes |
| The manual has its dropped promises again, and the checkers' excuses are narrowed | One excuse is narrowed | No time |

## 4.0

**Left out whole,** as the order of work allowed: a site of three that starts with one dead, and updating the machines themselves.

| Goal | Result | What holds it |
|---|---|---|
| No known issue runs the wrong thing, breaks order or says what is false | The list then counted none that runs the wrong thing, three that break order, and two that say what is false. It had filed several under the wrong kind | The attempts: [the hook that was never sent](one-way-back.md), [the copied ticket](joining.md), and [three computers](bugs/one-computer-counted-as-two-keepers.md). The forecast's sampling needs level 4. The missing `data-lost` came too late to be traced |
| Fewer lines of rules in `ground/ledger` and `cluster` | Without tests, 13,844 became 14,315, and 28,904 became 30,614 | What serves 3.1 beside the new rules stays for one release. [Stamps](stamps.md) and [repeats](a-change-is-fixed.md) each took more lines than they replaced |
| Every key can be replaced, and traffic keys change daily | [Not the root, and none by the calendar](rekeying.md#what-differs-from-the-plan-and-what-that-gives-up) | The root also signs passes and endorsements, and derives the API's authority. A daily key would give a thief no less |
| A derived key is good only for a wiped node's upgrade | It is good for everything until it is revoked, and then for nothing | The ground would have to believe reports under a stolen key |
| The operators' commands on macOS and Windows | [Both compile, and one ran under Wine](macos-and-windows.md). Git's part was tested only on Linux | No such computer |
| `ledger/ties` | Not cut out | It needs `Step` and `Pair` moved out of the ledger first |
| Each rule is drawn by the seeds | Rule 2 is not, though the fault run judges it | The simulator runs one program |
| No decision matches English | The ground still reads a note's words in three places, and so does part of the lab | Not built yet |
| Each new feature has its draws, and its rule in the fault run | Known layers and repeating plans have no draws. The new patch formats, wide rollouts, the freeing of broken uploads and the wait for a slow start have no rule of their own there | Not built yet |
| A delivery within twice the hardware's limit | [4.9 times for an install, 8.3 for an upgrade and 19 for an edit](where-the-time-goes.md#the-site-of-200-again-with-patches-in-parts), on 205 machines of one core; 2.1 for one large file | Saving overlaps nothing, and a machine lays files out only once it has them all |
| Installs and upgrades at 0.35 and 0.45 of 3.1's time, and 2 and 0.8 of the best tool's | [Missed over 3.1: 0.38 and 0.50](real-sizes-timed.md#the-run-at-a5c7d6fe). Not shown over the tools: 2.17 and 0.86 by their earlier times, 1.51 and 0.64 by a slow run of them. Met: an image's two changes (0.07, 0.32), bytes at `quick` (0.72, 0.53), and at most 5% more bytes (4.8%). Not measured in this run: 100 Mbit/s, `burst` and `go best` | Processor work with no one cause, and 12 GB of writes for an install of 1.2 |
| A machine's work follows the change | [An edit of three files takes it 4.5 core-seconds](less-work-at-real-sizes.md#what-stands-in-the-way) for 1.2 GB | No inode is in two trees, and each tree is read whole before a start |
| Every fresh seed passes, or has a traced cause | [12 of about 3,350 failed](checks-of-4.0.md#fresh-seeds-before-the-last-changes). Ten are mended, one is the lab's, and one is not traced | |
| The same peak memory for 1 GB and 8 GB | [15 to 55% more](less-work-at-real-sizes.md#memory) | The manifest and the store's index are in memory, and a short run fills fewer buffers |
| A flat cost for each machine of a rollout, to 5,000 | [1.1, 1.6 and 3.6 ms](wide-rollouts.md) at 200, 1,600 and 5,000 | A whole step each minute, and each report |
| 3 kB of status a day for a machine, on the real clock | [2.9 kB at a site of 20](status-budget.md), on a clock 60 times as fast. Smaller sites miss | A site costs about 45 kB whatever its size |
| A planned contact names its carrier | [Its site does](carriers.md) | |
| One more site joins 10,000 in 2 s, at a cost that does not grow | [1.6, 2.0 and 2.3 s](joining.md) on three busy cores | The fleet is one record |
| A build cannot end its replica; a finished patch is made again sooner | [Builds run in the replica's process](builders-add-up.md), and only unfinished ones begin again | Not built yet |
| An urgent deploy within 5 s on slow disks | [4.4, 5.5 and 4.7 s](slow-disks.md) at worst | |
| Real costs add 15% to `ack-loss` and `deep-ops` | [16% and 19%](lending.md) | One program's lanes are not lent |
| Lateness with builds sent ahead, 0.7 | [0.80 to 0.85](sending-builds-ahead.md), with up to 1.6 times the bytes | |
| Mean lateness with all three changes: 0.3 on `day-small`, 0.38 on `storm` and 0.45 on `rush` | [0.36, 0.44 and 0.62](the-latest-pairs.md#the-table-on-fresh-draws). The other three shapes meet theirs | Lost disks and unheard sites. Half of `rush`'s late minutes are past [a floor that only a grant made](the-latest-pairs.md#how-much-of-it-any-schedule-would-have). Asking for twice as much gains nothing |
| Urgent p99 with them: a tenth on `ack-loss` and `eclipse`, and 0.6 on `rush` | [0.26, 0.44 and 0.77](the-latest-pairs.md#the-table-on-fresh-draws). The other three meet theirs | Large releases that an urgent one builds on, a hotfix that passes earlier deploys, and lost disks. `eclipse` was not traced |
| At most 1.5 times the link bytes with builds sent ahead | 1.59 on `day-small`; met on the other five | Unused builds, and [two kinds of patch for each](sending-builds-ahead.md#which-base) |
| A day on real processes, against 3.1 and 9098c70 | [No sooner than 3.1](the-latest-pairs.md#on-real-processes), with no builds sent ahead or grants. One run of six broke a promise | The same bytes must travel. The broken promise was not traced |
| Lateness with grants, 0.6 on `rush` | [0.89](asking-for-time.md#what-it-gains), on an earlier commit | [Lost disks, and floors that the grants make](the-latest-pairs.md) |
| 40,000 sites of 25 apps: a release to all saved in 4 s | [6.5 s, and 14.3 at worst](forty-thousand-sites-again.md#where-it-stands); 2.4 to 5.3 on the leader. It is shown within the 45 s | One wide decision, and the lab's own client |
| An urgent rollback there in 0.5 s, and in 4 s as the leader is killed | 0.2 s, and 1.4 at worst; 4.1 s, and 6.9 | The same |
| An urgent deploy there shown in 5 s, at 300 submissions a second | 11 and 45 s, of which the ground took under 0.2 to save each | The lab waited up to 10 s for a core, and the board reads a wide change first |
| A restart there in 20 s, and a replica in 16 GB | 20 s, and 22 at worst; 15.8 GB, and 16.8 while every row is read | Loading a million pairs; the collector's allowance |
| Half an hour there at five times the mean rate | Not run | Time |
| Fleets of 40 and 2,000 sites are no slower | Five of six figures are no slower. At 2,000 sites a release is shown up to 5% later | Not traced; the computer was busy |
| The plan stored by link | [Not built.](forty-thousand-sites-again.md#the-plan-by-link) One new contact takes 8 to 10 s at 40,000 sites | The plan is one value |
| The brief's fleet under faults on close to 1,000 machines; 5,000 real sites | Not run with 4.0. [229 computers](where-the-time-goes.md#the-site-of-200-again-with-patches-in-parts) took one release, with no fault | Time |
| Every figure is timed alternately with 3.1, three times each | Real sizes and small fleets are. 40,000 sites, which 3.1 cannot hold, and the delivery to 205 machines are single runs. The real day was, but [unfairly](the-latest-pairs.md#on-real-processes) | |
| Every open bug has a test that is expected to fail | About two in five have one | The rest were found by reading, seen once, or need load |

## 3.0

**Not built:** tickets and rotation of keys, with `ground.tls`; the outbox's bucket, and booking its files; `files` and `secrets` in `overrides`.

| Goal | Aim | Measured | What holds it |
|---|---|---|---|
| No known bug loses data or answers wrongly | None | [Several remain](../README.md#known-issues) | |
| Fresh seeds pass | 20,000 | [A few in a thousand fail](#fresh-seeds) | Each new feature meets each kind of loss |
| `Controller`'s methods | Half of 232 | Not reduced | Its parts became values, and new features added more |
| [Urgent p99 with hotfixes](lateness-table.md), over 2.0's | 0.05 to 0.5 | 0.45 to 0.65; `deep-ops` not measured | Required generations, first installs and later rollbacks |
| [Mean lateness](lateness-table.md#the-last-draws), over 2.0's | 0.96 to 1.0; `staged` 0.72 | About 1.0; 0.82 | Without a hotfix the same bytes must travel |
| [Real lateness](lateness-table.md#real-processes-against-the-simulator), over simulated | 1.15 | 1.2 to 1.5 at speed 600, and 1.11 at 100; [1.5 with 8,000 agents](real-sites.md) | Real seconds, multiplied by the speed |
| [What real costs add](lateness-table.md#the-last-draws) to `deep-ops` | 8% | 11%, on one seed of an earlier build | Not traced |
| [Bytes on a clean bearer](../docs/figures.md#ip-links) | 1.08 | 1.24 at 88 kbit/s; met above that | |
| [Goodput](../docs/figures.md#ip-links) | 85% | 79 to 83% at 1.2 Gbit/s and 600 ms with loss; met elsewhere | |
| [A relay](gigabits.md); processor time at each end | 4 Gbit/s; 4 ns a byte | 3.4 to 3.7; 3.8 to 5.0 | |
| [Upgrades over zstd's path](earlier-figures.md#from-a-deploy-until-it-runs) | 0.8 | 0.80, 0.80 and 0.93 | The third run's host was busy |
| [Three more builders](real-sites.md) | 5 times one replica | 1.64 times three replicas | The replicas check every patch |
| [2,000 real sites](real-sites.md): a rollback saved; after a power cut | 250 ms; 2 s | 255 ms; 2.15 s, each at worst | |
| The same: a release to all saved; shown | 1 s; 10 s | 1.17 s, and 2.1 during the install; 10.8 s | The answer waits for 2,000 sites' plans, since it has their forecasts |
| The same: a whole plan | 3 s | 4.6 s | |
| A site of one computer | 40 MB | 53 MB resident, of which [20 are private](../docs/figures.md#memory-of-a-site) | |
| [`armada`](wide-simulation.md) | 20 minutes and 16 GB | Unfinished after 111 minutes and 43 GB | |
| [A small deploy across regions](../docs/figures.md#a-ground-in-three-regions) | 0.5 s | A median of 0.38, and 0.57 at worst | |
| [The forwarder](earlier-figures.md#on-a-machine), at p99 | 0.2 ms | 0.18 ms on one computer, 0.35 on another | The cost of a second connection there |
| Old and new timed alternately | Every figure | Deploys, a real day and regions only | 2.0 has no bearers, and cannot hold 2,000 sites |

### Fresh seeds
| Build | Seeds | Failed |
|---|--:|---|
| 19a2076 | 2,000 from 11000001 | 1, fixed |
| c1fe0aad | 1,500 from 21000001 | 9: five were the product's and are fixed, three were the checker's, and one is a known issue |
| 3282e129 | 2,772 from 22000001 | 5: one fixed, one the checker's, and three that are known issues |
| 4a4fb0e4 | CI's 500 | Seed 305: a stateful job lost its home's GPU to a service, and status gave no reason, since another machine was free. It now does |
