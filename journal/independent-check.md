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
