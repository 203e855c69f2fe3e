# The independent check

Checked by a model that did not write the code, with its own app, hook, clients and checker. None of them is in this repository,
and none shares code with the lab's witness or scorer. That model then wrote the fixes below, so they have had no second reader.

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

| | Before the last round | Last round, `dc9b6be` |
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

## The last round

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
