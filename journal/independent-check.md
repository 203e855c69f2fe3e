# The independent check

Checked by a model that did not write the code, with its own app, hook, clients and checker. None of them is in this repository,
and none shares code with the lab's witness or scorer. That model then wrote the first fixes below. A second model, which wrote
no product code, read them and made [the second check](#the-second-check). A third repeated it in [the last round](#the-last-round).

## What is promised, and what was checked

| Promise | Check of the record |
|---|---|
| Saved | One answer for each request id. No number twice; numbers follow real time; `--if-generation` holds. Each replica's history has exactly what was saved. No read misses an earlier save. Nothing unsaved runs or is shown. No number returns after a restore or a vouch |
| Ordered | No hook twice, overlapping another, or after its release started. No start or hook after a newer one. No required generation skipped unless waived |
| Whole | Every start and hook sums its own files. The version is the intended one, or one that ran before. A failure ends on the last good release |
| Honest | No read, from any replica, shows less than one answered before it. Every observation has a time. `running` is shown only for what ran, and never for a broken release |
| Never dropped | Over quota is refused, and nothing else is without cause. After the faults every pair settles, with the right instances, and every generation has an outcome |
| Recovery | No node dies by itself, and each becomes healthy unaided. An operator acts only where status says `halted` |

## Load and faults

`lab up` ran 17 real processes on one shared computer, at speed 50 or 100: the ground, two relays, and two clusters of three
machines, with 1% loss. Eleven operators used the command line on six apps, and a reader polled each ground replica.
Some calls were killed midway, doubled or repeated under one request id. Every group of nodes had its own stream of faults,
one at a time within a group. Some faults were added as the runs went on.

| | Earlier runs | Final runs, `dc9b6be` |
|---|---|---|
| Runs | 46 | 7 |
| Operations / calls / saved | 37,261 / 53,863 / 33,756 | 5,351 / 7,760 / 4,918 |
| Rollbacks / removals / required / broken / over quota | 1,247 / 535 / 633 / 1,200 / 259 | 143 / 88 / 100 / 173 / 36 |
| Reads / starts / hooks | 178,291 / 17,719 / 10,806 | 26,062 / 2,374 / 1,427 |
| Faults | 6,042 | 824 |
| Kills / pauses / wrong clocks | 1,448 / 777 / 385 | 201 / 88 / 80 |
| Wiped / old / damaged / full disks | 569 / 578 / 1,114 / 536 | 82 / 74 / 140 / 66 |
| Freeze one, kill the leader, restore the third's old disk | 437 | 62 |
| Whole site killed / the same with a controller left dead / all controllers wiped | 59 / 59 / 44 | 5 / 9 / 8 |
| Ground restored or vouched for | 25 | 4 |

Scripted runs added: full file systems under a relay and a whole cluster; every copy of a release damaged on a cluster, and on the
ground; both relays wiped in flight; agents frozen across generations; three deploys racing for one quota; two ground disks lost.

Damage to a running replica was followed by a restart, so that it was found before the next disk was lost.
Not covered: true power loss, partitions other than a pause, lying relays, roles, and the container and Kubernetes runtimes.
A build with no read barrier and no check of installed files gave 132 backward reads, 248 stale reads and 7 damaged starts in one run.

## Found and fixed

Each has a test that fails without its fix.

| What was seen | Cause | Fix |
|---|---|---|
| A controller panicked at every start after damage to its disk | Pebble takes damage in its manifest for the end, forgets tables, and replays its log over the gap. The count of syncs still matched. Any node could have kept a state with holes | Each commit extends a trail that a gap breaks |
| A ground replica with an old disk stayed unhealthy, one release short | It fetched only what clusters may hold, not what the history offers | It fetches both |
| With every machine full, a rollback waited | An instance's record could not be written | Machines keep a ballast |
| An app was stuck for good, even after `--abandon` | A purge waited for the abandoned generation, and all later ones for the purge. A paused purge blocked them too | The waiver reaches the purge; one held back is superseded |
| A broken release restarted under the next generation's number | That generation's hook had raised the number | Only the last good release restarts under it |
| A later wave waited for ever, not shown as halted | Its canary had superseded the generation | Status says `halted`, and why |

Custody had no test for a power cut at each signal, bundle ids after an old disk and a stepped clock, 400 days of silence, or
`dtn:none` in each address. They pass now, in `restart_test.go`. `silence_test.go` in the simulator joins 400 days with key rotations, and
`collection_test.go` collects garbage on real full disks and then rolls back.

## Flagged, and left

| What | Why it is left |
|---|---|
| Three restarts under the older number after a newer hook had begun | An app stays up during a hook. `docs/promises.md` forbids this only once the newer generation settles |
| One machine went back a generation | Its disk was old and all three controllers were wiped: the first limit in `docs/promises.md` |
| Good releases failed with an unknown hook, once in a scripted step that expected success | `onUnknown: fail`, after a lost machine or a new epoch, as documented |
| After two lost logs, status gave 16 digits of the right release | The ground no longer listed it for that cluster, and reports carry only those. The instances were right |
| `history` gives no release for `rollback --to last-good` | Only the cluster resolves it. `status` shows it |

## The end of the first check

On `dc9b6be`, with fresh seeds, nothing saved was lost or doubled, no hook ran twice, no damaged file started, and no status went back.
There were three findings. Two are above: the 16 digits and the scripted step. The third was a real one: the broken restart again,
where no release had been good yet, which the first fix missed.

It is fixed in `4afe728`. Eight shorter runs on that commit, with fresh seeds (3,218 operations, 15,514 reads, 537 faults), broke
no promise. The scripted run was not repeated on it.

## A test of the crew's commands that failed once
`TestTheCrewHoldsAndRevertsOnTheSpot` failed once in the checks, and its output was not kept. It then passed 171 runs, up to twelve at once on two cores, and 42 in which a drawn
process was frozen now and then. Freezing only controllers, for 1.2 to 2.2 s at a time, failed 8 of 36, all alike: a `site` command asked each controller once, in the moment
between two leaders, and gave up. That is a fault that a crew would meet, and the likeliest cause. Commands now wait for the election. A revert names its generation, since a
repeat could otherwise have hit the next one. Under the same freezes, 48 of 48 runs then passed.

## The second check

The first harness was kept, and taught what it had left out. Most runs now install a fleet with `init` and no lab, in a network
namespace with 1% loss and no delay. There a node can be partitioned, in one direction too, while clients still reach it.

| Added, under the same load and faults | What the record must show, beside the five promises |
|---|---|
| New plans, quotas and keys; sites and machines added; a relay retired; drains, holds and reverts | Every replica shows a saved plan. In the end every node has the newest charter, and every request an answer |
| A cluster with no link at all. Files lost, repeated, out of order, damaged or misdelivered, both ways | Everything settles by media alone. A bad file is refused |
| Good, crashing and hanging programs for the ground, a relay and a cluster, also from the last release | Each process's own file is a deployed program. `running` is shown only after the replicas ran it. In the end all run what status says |
| Instances killed at random | Nothing more |

Twenty-seven runs on commits from `b63104b` to `a2035b2` had 11,516 operations, 84,544 reads, 6,559 starts, 3,460 hooks and 1,576 faults.
They also had 585 crashes, 124 plans, 77 fleet changes, 500 imports and 69 submissions for Lodestar itself. None lost or doubled a save, ran a
hook twice, started a damaged file or took status back. Several more runs were spoiled by mistakes in the harness, and are not counted.

Four expectations of the harness were wrong, and were replaced. [Another model has read them](#changes-to-the-tests).

| It expected | Now |
|---|---|
| A failure ends on the last release that `history` shows as running | After a lost log, also on a later sound one that stayed up for `minHealthy`. That is deliberate, and is now in `docs/clusters.md` |
| No restart under an older number once a newer hook has begun | One is only counted, while that hook runs and nothing newer has started. `docs/promises.md` allows it |
| A group is whole 90 s after a fault | 150 s in upgrade runs, since a hanging program is given two minutes |
| A scripted deploy under a new epoch succeeds, with `onUnknown` drawn at random | It is set to `continue`, and must succeed |

Still not covered: true power loss, roles, and the container and Kubernetes runtimes. Lying relays are only simulated.

### Found

Real processes found two bugs. The rest came from [drawn seeds](drawn-seeds.md#wider-seeds), or from reading one's log. Seeds 3578, 4941 and 6514
had passed on `b63104b`, so a sweep holds only for its commit.
Others wrote the fixes, and the checker read and replayed each.

| Found by | What was seen | State |
|---|---|---|
| Real run | A wiped site whose neighbours were all added after its installation never heard them again | Fixed: the charter file follows the fleet |
| Real run | A replica with a full disk showed the plan before the saved one | Fixed |
| Written scenario | A controller that was cut off kept the answer to its plea for hours. When the other two failed, it began an epoch with that old floor, and a hook ran twice | Fixed in `98f6013` |
| Seed 1000161 | A machine frozen just after a crash woke five hours later, and started generation 1 after 10 | Fixed. The first fix checked the files ten seconds before the start, and was fixed again |
| Seed 1000112 | A partitioned machine restarts a crashed instance of a passed generation | A limit in `docs/promises.md` |
| Seed 1001838 | One crash and an outage of the controllers used up a good release's deadline | Fixed |
| Seed 1001537 | A relay's wrong clock dated a report two hours ahead | Fixed |
| Seed 1001477 | An old disk that could not catch up, and then an emptied one, revived an old epoch. A hook ran twice, and the cluster never reported again | At first the assumption in `docs/promises.md` was narrowed and the case no longer drawn. A second reader objected; it is drawn again, and [fixed](lost-logs-and-hooks.md#an-epoch-that-came-back) |
| Seed 3578 | After `98f6013`, ten pleas came out of order. The live one's answer was pushed out and never given again, so the cluster waited for ever | Fixed in `741057a` |
| Seed 4941 | A floor counted a superseded removal as settled, so a failure ended with nothing running | Fixed in `741057a` |
| Seeds 6514, 1002482 | A displaced release kept the good one down for hours, and then restarted under the next generation's number | Fixed in `5ba57e2` |

### Read again

| What | Verdict |
|---|---|
| The first check's fixes | Sound, but two of them (`52017b8`, `4afe728`) treated one cause case by case: a hook raises a machine's number while its version stays the older one. `5ba57e2` removes the cause |
| `90767dc` | Sound. Its only test was a drawn seed, which any change of timing disarms, so it has a direct one now |
| `36e1c7e` | It only tightens. Three allowances were still wider than their causes; see [drawn-seeds.md](drawn-seeds.md#a-second-narrowing) |
| `lab score` against the reference scorer | The same number of findings and the same figures on 342 records of the standard scenarios, 300 of them randomly spoiled |

## The last round

A third model, which wrote neither the product nor the harness, ran the second check unchanged on two commits, each once and with fresh seeds.
Each time that was seven runs of 17 or more real processes on one shared computer, and 800 simulated seeds.
**On `34ce2d6`, the last change to the product, the real runs broke no promise, and two simulated seeds took status back.**

| | `228b01d` | `34ce2d6` |
|---|---|---|
| Operations / calls / saved | 2,755 / 3,995 / 2,513 | 2,671 / 3,907 / 2,337 |
| Reads / starts / hooks | 25,822 / 1,762 / 981 | 22,238 / 1,642 / 884 |
| Faults / crashed instances | 427 / 134 | 390 / 130 |
| Real runs with a finding | 1 of 7 | 0 of 7 |
| Ordinary seeds that failed | 0 of 300, from 32,000 | 0 of 300, from 32,400 |
| Wide seeds that failed | 0 of 500, from 1,028,000 | 2 of 500, from 1,028,600 |

Only counted on `34ce2d6`: seven refused rollbacks, and four good releases that failed with an unknown hook.
The deliberate breaks were not replayed. True power loss, roles, and the container and Kubernetes runtimes are still not covered.

| Found by | What was seen | State |
|---|---|---|
| Real run on `228b01d` | A good upgrade never got past a cluster's first controller. The cluster received from one relay and sent to another, and a trial counted only neighbours that it sends to. `b63104b` has the same condition. Our first suspect, the new wait for a needed replica, was wrong | Fixed in `34ce2d6`. That run's seed passes with the fix, on an idle fleet too |
| Seeds 1028814, 1029006 | All three controllers were wiped just after a hook, and the ground was then restored from an older backup. Status went from 4 to 3, and from 7 to 5 | They still fail, as they do on `228b01d`. It is a limit in `docs/promises.md`, and an exception to Honest. In both, a machine had run the newer hook, so the number may be recoverable |
| Reading `014b473` | A new fleet also begins at the ledger's first format. While a ground replica is down, a plea that needs a second answer gets none, and that cluster waits. The simulator has no such check, so no seed can show it | Documented; it costs only time |

### Changes to the tests

| Change | As strict as the five promises? |
|---|---|
| A restart after a crash is allowed while all three controllers are down | Yes. It needs the crash of that very instance, a good release, and no lower number. The same allowance for a partitioned machine is an exception to Ordered, and is listed as a limit |
| A plea is counted from the first fault of a run, and faults within a second overlap | Yes: it excuses no repeated hook, damaged start or backward status. It is wider than its cause, since a dead controller cannot plead. Counting only from a cut or an overlap, and 12 minutes for 10, failed none of 1,500 ordinary and 1,500 wide seeds on `228b01d` |
| Seed 1001477's case was no longer drawn | **No.** It hid a cluster that stayed stuck for good. `b29e596` draws it again and mends that seed. The narrower assumption remains an exception: seed 1003239 runs a hook twice, and 1002898 waits for good. Emptying all three controllers mends the latter, in the simulator |
| A sound later release may be kept after a lost log | Yes. The release is whole and had stayed up. No run of this round used the allowance |
| A restart under the older number while a newer hook runs | Yes. It needs that hook to be running and nothing newer to have started, and a machine still may not go back |
| 150 s for a group to be whole in upgrade runs | Yes. No promise has a time, and a hanging program is given 120 s |
| The scripted deploy under a new epoch has `onUnknown: continue` | Yes. It may fall under the floor, where no hook runs, so success could not be demanded otherwise |
| The gateway's test no longer removes an app | Yes. The removal could excuse the bytes that the test counts. Its limits are the same, and other tests play that removal |

Seed 1004336 is the checker's fault. A removal starts nothing, so the checker does not take the cut-off machine's restart for one of a passed generation,
and forgets that the removal had been possible. With that condition relaxed, the seed passes. The checker was left as it is.

### The last fixes

`40b3f67`, `e368b61`, `82f41f8`, `34494d2`, `014b473`, `339d745`, `95b3318` and `b29e596` were read for lost data, wrong answers, starvation and deadlock.
Apart from the wait above, one gap was seen, and not reproduced: a number that a permit raises is saved after the start, not before it.
Only a power cut at that instant, with the controllers' logs lost too, could show it.

## The check of keepers, jobs and waves

A fourth model, which wrote no product code, wrote a new driver, app and checker. They are not in this repository, and share nothing with the lab's witness or scorer.
Each run is `lab up` at speed 20 on one shared computer: the ground, a relay, and two clusters of one to four machines, with 1% loss. One cluster's link is shut for two fifths of the time.
Eight operators, two crews and a courier work for 110 to 300 s, while three readers poll the replicas. About one call in seven is given under 0.3 s, and repeated under its request id if that cuts it short.
The ground, the relay and each cluster have their own stream of faults. The next comes 2 to 7 s after the group is whole again, or three times that on the relay and among upgrades.

| Promised | What the record must show |
|---|---|
| Saved | A repeat gets the first answer. Numbers have no gap, follow real time, and keep `--if-generation`. Each replica's history is exactly what was saved. No read misses a save |
| Ordered | No hook or start under an older number after a newer one, with no allowance. No hook twice, or overlapping another or its own release. No required generation passed. Nothing under a removal |
| Purges | No start finds data from before a purge, and none is left at the end. No other data vanishes, unless that disk was lost |
| Whole | Each start sums its own files. Its version is the intended one, or a sound one that ran before. A failure ends on the last good release |
| Honest | No read shows less than an earlier one. Each observation time lies between the save and the read. `running` is shown only for what ran |
| Never dropped | In the end every newest generation is shown settled, and exactly its instances are alive |
| Holds, pauses, `--at` | Nothing saved under a hold begins during it, and no scheduled run. Nothing begins before its time, or under a confirmed pause |
| Waves | A later wave begins only after the first has run a sound release, or after `rollout promote` |
| Jobs | At most once for each generation. Scheduled runs never overlap, nor outnumber their periods |
| Media | All of the above, with files imported late, twice and out of order, both ways |
| Upgrades | Each succeeds, and in the end every node's process is the program that status names |

The faults are kills, pauses, and empty or old disks on every kind of node; damaged releases and crashed instances; two controllers' disks together, also with the third frozen;
all three emptied; power cuts of a whole cluster with as many lost disks as it assumes, also just as a hook starts, or after a keeper was dropped; and every keeper emptied, or all but one.

**No run broke a promise.** Each was played once, with a seed of its own. The earlier ones were on `203e267`, `17701a9` and `e98e97b`.

| | Earlier | `a1fd76c` | `db2325d` | `b52a9d4` | `cbff895` |
|---|---|---|---|---|---|
| Runs | 11 | 4 | 3 | 2 | 2 |
| Operations / saved | 1,963 / 1,907 | 600 / 589 | 434 / 420 | 247 / 237 | 162 / 156 |
| Required / broken / rollbacks / purges | 304 / 196 / 166 / 159 | 103 / 44 / 57 / 35 | 64 / 33 / 49 / 26 | 40 / 15 / 14 / 20 | 19 / 9 / 15 / 16 |
| Holds / pauses / later waves | 159 / 97 / 139 | 45 / 33 / 38 | 30 / 23 / 37 | 16 / 14 / 12 | 14 / 11 / 13 |
| Imports / upgrades of all sites | 582 / 22 | 163 / 5 | 139 / 5 | 82 / 0 | 47 / 0 |
| Reads | 31,086 | 8,909 | 7,146 | 3,991 | 3,085 |
| Starts / hooks / jobs | 3,446 / 991 / 1,607 | 1,041 / 310 / 500 | 739 / 224 / 305 | 370 / 94 / 168 | 385 / 104 / 176 |
| Faults / disks lost | 600 / 535 | 180 / 166 | 129 / 114 | 77 / 78 | 58 / 54 |

A build with no read barrier, no hold and no purge gave 29 stale or backward reads, 9 breaches of a hold and 16 of a purge in one run of 100 s.
Not covered: true power loss, partitions other than a pause, full disks, wrong clocks, quotas, standbys, the crew's revert and override, a restored ground, a failing upgrade,
level 1, and the container and Kubernetes runtimes.

| What was flagged | Verdict |
|---|---|
| `history` says `unknown` for a generation that was passed | Honest, but the keepers can lose the outcome of a superseded generation, even within the assumed losses. It happened to 60 generations, of which 9 had begun; that includes the runs that emptied every keeper |
| A release whose hook would have failed was shown `running`, on `b52a9d4` | True, and as documented. Every keeper had been emptied, the generation fell under the floor, its hook was not run, and it had `onUnknown: continue`. It had been saved after the wipe, so that hook ran nowhere. The checker still flags it |
| 76 sound generations failed | Their hook or job was killed, or its outcome was unknown |
| A rollback was shown as `removed` | The checker was wrong: a removal had been intended before the latest deploy. It now demands such a removal, and that nothing starts |
| A failure seemed to end on the wrong release | The checker was wrong: `history` names no release for `--to last-good`. It now reads that from status |
| An app stayed on hold | The driver was wrong: `site release` had been refused, with too few keepers. It was released by hand in that run, and is now repeated |

The last three corrections were made by the checker's own author, and nobody else has read them. Where every keeper was emptied, operators waive what status shows as halted,
and the 113 required generations that such a waiver may have covered are not checked for being passed.

### Changes to the tests

| Change | Verdict |
|---|---|
| `score/keepers.go` | **Wider than its cause.** Any long wait also excused the ground's four answers, though the ground declares nothing for keepers that are only silent. Narrowed in `065b1cc`, with a test. 500 seeds from each of 1, 1,000,001 and 2,000,001 pass with it |
| Carried media | **Wider than its cause.** Any later export excused a start before its bytes could have come. Now only an import before that start does |
| `unasked`, `wants`, `surplus` | Right. Each corrects what the checker infers from a start that it already allowed. Seed 1010130 is now a saved case |
| `worstSkew` | Right: skews of one clock add up. It takes a leader for any member, which is a little wide |
| Linearizability in one pass | As strict, and a test compares it with the full search. An unanswered submission is now a finding |
| The simulator's administrator waives a relay's required upgrade after a restore, and repeats a change that lost a race | Right. The waiver ends that one check for every relay from then on, which is a little wide |
| The cluster's tests of pleas, and of hooks with `continue` | Right for the new design. Most now demand recovery with no plea, which is stricter |
| Three of its tests had lost an assertion, and one on a power cut in mid-rollout was deleted | **Loosened with no need.** They again check what runs after a power cut under a hook, the count of starts, and that only empty disks need the ground. The deleted one is back, and a sick release now turns back in it |
| `hookOver` no longer asserts the hook's machine | Right: another machine is chosen now. The test with one machine keeps that case |
| The ledger's tests of reports, receipts and the jump | Right. The drawn history no longer has reports of generations that were never sent; a test of losses has those |
| The runtimes' tests of stopping, adoption, records and memory; Kubernetes releases and `generateName` | As strict or stricter |
| The mixed-version tests | Right for the new released program. The last rollback goes one generation back, not to the first |
| `logs` is repeated after an agent's restart; a bad release fails by its health check; a relay's intents name their runtime and required generation | Right. The first also tolerates a failed request, until the agent is in reach |
| A link may deliver a bundle twice, and send 5% more than the radio takes | Looser, for probes and rate trials; a metered link keeps the exact count. Any loss excused any duplicate, and now only that bundle's own does (`17701a9`) |
| The test that urgent builds pass long ones | Its queue moved to the planner, whose tests cover that |
| `score/forgotten.go` | **Looser: status may go back.** But only after two ground disks are lost together while the third replica is away, which the promises do not assume. It is as narrow as its cause, and tested both ways |
| A split controller counts as a silent keeper; `neverProved` | Right. Both are for waits and absent replicas that `docs/clusters.md` describes, and neither excuses a repeated hook or an older start |
| Simulated copies of a site get old disks; the last plan is repeated | Right. The first adds a case that had been meant, and saved cases keep their empty disks |
| Data that changed all over may leave 8 literals, not none | Harmless, in 400,000 bytes. Its bound on the patch's size is the same |

The verdicts come from reading, and where a test was tightened, from running it. They cover the changes up to `cbff895`.

## The check with partitions, full disks and the released version

A fifth model read the fourth's driver and checker, kept their rules, and added what they had left out. It wrote no product code before that, and then wrote the three fixes below, which nobody else has read.
The fleet is made by `init`, as in `docs/install.md`: the ground, a relay, and two clusters of one to four machines and up to two standbys, at speed 20 on one shared computer.
Each run has a network of its own, so the kernel's packet filter makes real partitions, and loses 1% of datagrams. Each node has a file system of its own, so a full disk gives ENOSPC.
These links have no delay. The runs of the fourth driver, on `lab up`, have it. Ten operators, two crews, a courier and a fetcher work while three readers poll the replicas.

| Added | What the record must show, besides the rules above |
|---|---|
| Partitions: one node, a replica from its peers, one way only, a cluster in two halves that both hear the relay, a site from all others; also with a crash | The same, with no allowance |
| Full disks: one node, all three replicas, all machines | The same. A deploy or fetch is refused for lack of room only while a disk is full |
| Clocks wrong by 90 s to 400 days, on a node or a site, with a restart | The same. From the first of them, observation times, `--at` and schedules are not checked |
| With the link down, a controller dies, and ten minutes later the site loses power | Apps run again within four minutes, before the link returns |
| The crew's revert | The reverted release does not start again under that number |
| More keepers die than may be silent, and the crew overrides | Nothing begins before the override, and something does after it. The ground audits it. Order is still checked with no allowance |
| A backup, further deploys, then a restore and the manual's steps | No number is used twice, and status shows nothing older. History has every save but those between the backup and the restore |
| Upgrades to a program that exits at once, or during its trial | `wait` fails, and every node ends on the last good program |
| `fetch` of up to 1.5 MB that differs on each machine | The bytes are that machine's. A refusal names a fault that was there |
| A release over the quota | It is refused |
| An app that nobody touches | It is started again only after a fault that ended it, never for an upgrade |
| A fleet installed with 7496711 and its command line: upgrade in waves, `remove lodestar` everywhere, upgrade again, raise the levels | All of the above throughout. Going back after the raise is refused |

The checker found each of 24 violations that were planted in clean records, which cover each of the five promises.

**No run broke one of the five promises while its nodes ran this version**, but for the app that a revived hold kept waiting. Each was played once, with a seed of its own.
The earlier ones were on five commits from `c283ca8` to `1487b88`; one of them ended early, when the driver did not repeat a refused upgrade.

| | Earlier | `bf1124a` |
|---|---|---|
| Runs / of those from 7496711, there and back and raised | 28 / 9 | 12 / 4 |
| Operations / saved | 6,704 / 6,424 | 3,029 / 2,910 |
| Required / broken / rollbacks / purges | 1,092 / 534 / 571 / 587 | 491 / 211 / 300 / 190 |
| Holds / reverts / overrides / restores | 349 / 110 / 17 / 12 | 159 / 45 / 8 / 7 |
| Imports / files fetched | 1,666 / 510 | 792 / 217 |
| Upgrades of all sites / back / failing | 24 / 12 / 6 | 10 / 5 / 2 |
| Changes of a node's program / while an app was shown rolling out | 672 / 634 | 277 / 274 |
| Reads | 92,449 | 42,457 |
| Starts / hooks / jobs | 13,086 / 4,145 / 3,873 | 5,826 / 1,828 / 1,881 |
| Faults / disks lost | 1,362 / 564 | 668 / 349 |
| Partitions / full disks / wrong clocks | 380 / 91 / 63 | 175 / 43 / 25 |

### Found

| What was seen | Cause | State |
|---|---|---|
| An upgrade in the middle of a rollout stopped an app's last good instance. Found by the new `TestAReleasedFleetUpgradesAndGoesBackInMidRollout` | An agent that restarted with the unproven instance handed its turn to the next machine at once. And a survivor counted as unhealthy until its new agent had checked it, so replacing it seemed free. The simulator takes a trial's restart for a fault, which excuses a replica, and this driver does not count replicas in mid-rollout | Fixed in `6576d58`, with tests |
| A hold that the crew had lifted came back, and held its app to the end of the run | It was the last hold, and was lifted after the return to 7496711. That log looked like a lost one, so the next upgrade kept the keepers' copy | Fixed in `a46487b`, with a test. Later runs lift a hold there on purpose |
| A scheduled run started 3.6 s into the crew's hold, on `bf1124a` | It had been claimed before the hold, for a machine that was frozen, and got its permit when that thawed | Fixed, with a test: it is declined, and claimed again after the hold |
| A purge was never done | Controllers on 7496711 passed over it, which is that release's known fault. Upgrading does not make up for it, since newer data has been written | Stands. The checker now notes it where a controller or the ground ran 7496711 at the time |
| A release ran although its hook had exited with 1 | The agent went back to 7496711 during the hook, and could not learn its status. The outcome was unknown, under `onUnknown: continue` | Stands, as documented. The checker now allows just that |
| `wait` ends before every node has changed its program | A cluster reports a removal once its agents have it, and its controllers go back seconds later. Standbys follow a good upgrade late too | Stands. The manual now says the first |
| A relay's first upgrade took 93 minutes of fleet time | The ground took 104 s of wall time to build the patch, on an overloaded computer, and its leaders were being killed | Costs only time |
| Three scheduled runs within one period, in three runs | The checker was wrong. A fault held a run up after its claim; then came the one that makes up, and the regular one | It allows that only after a fault and a gap |
| After a restore, status named the wrong release | The checker was wrong. For a generation that the ground has lost, status has only the start of the hash | It compares that start |
| A rollback was shown as `removed` | The checker was wrong. The cluster's only generation was a later wave's first install, which a rollback cancels | It allows that |
| A release seemed to start after its hook had failed | The checker was wrong. That hook was killed, under `onUnknown: continue`; the one that failed was a later generation's | It matches the generation |

The checker's corrections were made by its own author, and nobody else has read them.
Not covered: true power loss, slow disks, a clock that jumps while its node runs, lying relays, roles, and the container and Kubernetes runtimes. Old disks were not combined with upgrades.

### The simulator's checker, against that of 7496711

It may allow no more than it did, but for seed 1004336, for intents whose every copy was lost, and for waits while too few keepers answer.

| Allowance | Verdict |
|---|---|
| Ops whose every copy was lost; `unasked` | Demanded |
| Earlier floors for carried media, and for windows outside the plan | Needed by what is now drawn, and as narrow as their causes |
| After a wait for keepers, the release before counted as good for the rest of the run | **A loosening**, of Whole. It now ends with the wait, unless a newer generation may have displaced the release |
| Any three controllers down, standbys included, excused a restart; a standby's fault could make a cluster headless | **A loosening**, of Ordered. Only the three voters count now |
| A slow or full disk counted as a keeper that cannot record | **A loosening.** Only a controller's full disk does now |
| Any earlier wait excused a stop, and restarts alone excused a lost hold | Narrowed. The second has no test |
| In a wait for keepers: extra replicas, `rolling-out` shown early, and a waiver once the ground may have declared | **They remain, and are more than "nothing starts".** Each follows from the wait, and 7496711 allowed the same for lost controllers. None excuses an older generation or a repeated hook |
| Skews of one clock add up; `wants`; `surplus` | **They remain, and are more than the one correction named.** Each mends a wrong inference, and is sound |
| Status may go back after two ground disks are lost unnoticed, while the third was away | **It remains.** What is lost is a report, not an intent. No system could notice, and the promises list it as a limit |
| A trial's restart, and one after a flipped bit, count as faults | It remains. It hid the first bug above |

Lost controllers excuse less than they did, and history, purges, holds, waves, jobs and upgrades are now checked. The narrowings were read again after they were made.

### Other changes to the tests, since `dc201d0`

| Change | Verdict |
|---|---|
| The fourth model's tightenings, `065b1cc` and `17701a9` | Right, and each stricter than before |
| The media test's link is `#metered` | Right, and stricter: links are now used outside the plan, and could have carried what the media must |
| Preinstalled apps have three minutes of wall time to become healthy | Right. It is set-up, before any fault, and no later generation has it |
| The tests of `fetch` | Right for snapshots, and stricter. **One assertion was lost:** that a download with another hash is refused. It is back, in `api/file_test.go` |
| A damaged program is no failure of its generation | Right. It is still never run |
| A busy report may take 825 bytes, not 800 | **Looser**, by the five hashes that tell a lost intent from its successor. It is no fault test |
| An urgent patch is copied ahead of bulk only once a relay has failed | **It demands less**, since the scheduler does less on purpose. Both sides of the new rule are tested |
| The ground's 20,000 a day is not demanded of a single pair | Harmless. It is for the whole corpus, and there is now a bound on memory too |
| Work behind a pile is measured over more deploys; a promotion's guard for a version never released; the texts of YAML errors; `drift` for tiles; the depots' suite; moves and renames | As strict |
| Two container tests run their nodes without the race detector | The assertions are the same, but races in the container runtime's nodes go unseen there |
| A restarted keeper has 5 s to catch up, and a roster is not retired if a fault comes within 5 s (`84c19a9`, `e5bb54e`) | Each widens the wait for keepers a little, for a real cause |
| An upgrade's outcome that a restore forgot is no longer the last good one; a wave that an operator waived and promoted is not checked | Right: every copy is gone, and a promotion opens a wave. 7496711 had neither check |

Every row of the two lists of faults found in 7496711 (wrong answers, and identities, paths and hosts) was mapped to a Go test, mostly by the tests' names.
The units' limits and the stop signal at a shutdown had none, and now have. So have the package's `postrm`, and the 2% bound on what small datagrams cost. Still with none: Firefox itself (only its rule for certificates), and a real ION or HDTN node, which neither Debian 12 nor conda-forge has.

### After the last fixes

Eight more runs, on `cda2e0c`, broke none of the five promises: 1,611 operations, 21,733 reads, 2,997 starts and 1,006 hooks, under 321 faults with 145 lost disks. Two went from 7496711, back, and up again.
`55826a8` and `e83acf3` changed the product after that, and no run of this check has them.

One run found a small fault, which is **not mended**. A scheduled job that is purged and deployed again can run once at that moment, off its schedule.
The leader still remembers when it first looked at the old schedule (`scheduledAt`), and takes a time since then for a missed one.

| Late change to a test or the simulator's checker | Verdict |
|---|---|
| After an override, an older start or a repeated hook is allowed (`d8dad8d`), and a removal's outcome may have been true (`3d13c91`) | **More than 7496711 allowed, and of Ordered.** It is the stated limit of an override. The first needs every keeper silent or emptied, ends when one is back, and is tested both ways |
| A ground replica that restarted counts as away while it cannot read a peer; a fetch that a restore erased is not awaited | Right. Every copy is gone in both |
| A deploy that was lost before its answer may have run under a number given again (`2eed712`) | Right: every copy of that intent was lost. It has no test of its neighbours |
| A damaged copy on a machine excuses a wait once two controllers lack theirs (`7671446`) | Right, and for availability only. It is wider than its cause, since damage of any age and to any release counts |
| The test of going back in mid-rollout holds the app first (`f54ec7a`) | **Weaker on the way back.** The fault is in 7496711's controllers, which cannot be mended, and the changelog has the step. Both upgrades still run with no hold |
| A test's webhook takes only namespaced objects | As strict |
