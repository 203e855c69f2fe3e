# The checks of 4.0

A helper who wrote none of the code ran these on 32 cores, beside a rehearsal of CI and other tests. A fifth or more of the processors' time was stolen when it was sampled.

## The shared cases
On 95a6bcd1, with `JOBS=16`, all folders but `scale`, `backlog`, `wanted` and `sizes`. The set-ups were those of [the entry on earlier releases](only-the-release-before.md). It took 21 minutes, at a load of 63 to 392. **650 passed and 16 failed.** No case was found that passes on 3.1 and fails here, but no quiet machine was to be had, and one timing is not settled.

| Case | Cause |
|---|---|
| The five of `admitted`, `suspected` and `record` that must fail | [Four limits and a known issue](impossible-rows.md) |
| `adopting/fast-bearer-waits-for-no-long-patch`, `edge/archive-sends-only-the-sites-platform`, `edge/urgent-fix-passes-a-large-release-on-slow-disks` | Known bugs of 3.1, still open. The urgent fix took 67 s at this load |
| `paths/firefox-trusts-the-ground` | `certutil` is not installed, so it showed nothing |
| `upgrading/raised-site-that-was-added-again-cannot-go-back` | Lost its subject. It passed with 3.1 as its package |
| `sites/replacing-controllers-in-turn-loses-no-waiting-file`, `suspected/restore-to-a-volume-outlives-a-power-cut`, `suspected/restored-ground-gets-the-file-that-its-site-keeps` | A deploy of their set-up did not settle in time, at a load of 215 to 392. Each passed its one further run, at about 190 |
| `suspected/following-mirror-follows-the-moved-ground`, `suspected/site-that-was-away-finds-the-moved-ground` | Each gives a new replica 1 s to listen, and failed there in every run. So did the first on 3.1; the second was not tried on it. Copies that wait for the port, and judge the same, both passed at a load of 100 to 200; replicas then listened within 0.7 s |
| `siblings/silent-cluster-returns-after-a-restore` | **Not settled.** The right release ran, but `status` was slow: at most 2.7 s, then 11.4 s, at a load of about 270. 3.1 failed too, with 2.4 s at about 205. The busiest replica used 30 and 29 s of processor, against 26 s |

## The fault run
`test/faults/run --jobs 10` on ade5a921, with the fresh seed 770728, at a load of 82 to 392. It was run once.

All 32 profiles ended in 15 minutes, with 22,153 operations and 3,281 faults. 113 promises held, 2 broke, and 35 are left to tests. The plants were not run. **It is not clean.** `released` broke nothing: all five moves of a loaded fleet of 3.1 left no node behind.

| Profile | Broke | Who is wrong |
|---|---|---|
| `small` | P97, `doubt-has-cause`, once | The rule, by a reading of the record and the code. It is not changed |
| `small` | P202, `logbook-is-complete`, once | The product gives a false cause, and the rule cannot see that the exit is there. Neither is changed |

**The doubt had a cause.** Of a site of two computers, machine 0 lost its disk at 78 s, while machine 1 had no power. The site forgot its replicas' homes, and at 111 s called replica 1's data on machine 1 `left`. That kind is for a forgotten home, as `rival` is. But the rule accepts a loss anywhere in the site only for `rival`, and for `left` wants it on the machine that still has the data. After `data adopt` the replica started on its own data.

**The exit is in the logbook, with the wrong cause.** Machine 0's disk was full from 150 to 159 s, and its agent started again at 152 s. An app exited with status 7 at 154.95 s. The logbook has an exit there at 155.03 s, but with no last words, and says "its shim was killed, so it was ended". No fault killed that shim. By the code, it had no pipe to the new agent and no room for its outcome's file, and `judge` in `runtime/process/instance.go` takes any missing outcome for a killed shim. The rule knows an exit only by its last words.

## Not run
The 2,000 fresh seeds of the simulator were left out, to keep the machine quiet for CI.

The lead ran these side by side to save time. That was a mistake: it weakens whatever depends on timing, and the host took up to a quarter of the processors.

## The soak and CI
A soak of 80 minutes on edecc83c, before any rule, had 254 releases and no fault. CI failed at b3b759eb, in the linter and three tests of `cmd/lodestar`. Two asserted bugs that had been fixed, and one showed a wrong refusal of a reference. CI's 500 seeds passed at d0cf01e8.

## Testers

Two testers, who wrote none of the code, used the rules together on real processes, and made 15 finds. Ten came from this release's own changes, and seven of those from [repeats](a-change-is-fixed.md). What is not fixed is in the known issues. Neither tried Kubernetes, sign-on, Landlock, gateways or wrong clocks.

The last three fixes, of undone commits, came after the fault run and the cases, and had no tester.

## After the work on speed, scale and keys

**CI** had failed on `TestOnlyTheBytesThatWerePackedAreDeleted`, whose fix was held back with three others. They are in. A rehearsal at 2d9a7fe2, beside all the developers and at a load of up to 189, failed in three ways: the simulator's new check of builds met a run with none, its new check of fleet files met a stolen ground, and the manual's seed took over four minutes under the race detector. The first two were the lab's faults and are fixed, and the manual replays a shorter seed. bca2fe65 passed in 1,009 s.

**2,000 fresh seeds** from 91100000, on 39cb2c5d, had seven failures. Three were the product's and one the lab's, and are fixed. [Three look like gaps in the checker](widest-seeds.md#six-fresh-seeds-whose-checker-lacks-a-case).

**A soak** of 80 minutes on 39cb2c5d had 255 releases and no fault.

**The shared cases,** on 3d24bb76 with `JOBS=14`, in all folders but `scale`, `backlog` and `wanted`, and beside that second rehearsal: 653 passed and 14 failed. Those of `sizes`, and the three on bearers, platforms and slow disks that had failed, pass.

| Cases | Cause |
|---|---|
| The five that must fail | As above |
| Five that upgrade 2.0 straight to this release, or wait for level 3 | [They lose their subject](only-the-release-before.md#shared-cases-that-lose-their-subject). The adapted copies were not run again |
| `paths/firefox-trusts-the-ground` | `certutil` is not installed. So the limited authority has not been tried in a browser |
| `roles/alert-of-a-halted-group-names-no-hidden-app`, `verdicts/cancel-starts-nothing-new` and `dead-canary-opens-no-wave` | Their set-ups failed at a load of about 100, and are not traced. They then passed seven, one and one further runs |

**The fault run,** on bca2fe65 with `--jobs 11` and the fresh seed 439353, had 25,624 operations and 3,745 faults. 117 promises held, and **one broke.** The replaced rules of P97 and P202 held, and so did `released`. The plants were not run. In `crashes`, one hold of the crew's has two audit entries (P116). The command line repeated it for three seconds while no controller would answer. The leader took one attempt at 46:09 and another at 48:29, in fleet time. By the code, an attempt that is recorded and then loses its leader is answered as "not the leader", and a crew's command has no id by which its repeat could be known. That code is unchanged since the last run. Each command [has an id](single-fixes.md) now.

**Two testers** had about 40 and 30 minutes, and made six finds. All came from this work, and all are fixed: two of archives cut to one processor, a rollback on a full disk, a chosen hotfix under `--to`, a label that a directory undid, and a build that was never sent ahead. Three fault runs of theirs, with 1,661 commands and 203 faults, broke nothing. They did not try Kubernetes, signed apps, the console, paid links, throttled disks or a decoder that answers wrongly. The two changes to the link's repair came after them, the cases and the fault run. The second also came after the fresh seeds below, and the table of lateness.

### Fresh seeds
2,000 more from 92200000, on f332622d with today's draws, had 14 failures, which were traced later: three were the product's, one a stated limit, and ten the checker's. Twelve were played on 39cb2c5d too, and all but 92200257 fail there, so this work did not cause them. `lodestar lab sim --draw 1 --seed N` replays one.

| Seeds | The checker says |
|---|---|
| 92200245 | An instance has another model than status names. **Mended:** the right files ran, but "it keeps release ..." was withheld while a replica lacked a machine, since the ground takes a note there for the cause. From level 4 it is shown, with a code that says it is none (`TestAUserThatLacksAMachineStillSaysWhichFilesItKeeps`) |
| 92200593 | A generation began outside its window. **The stated limit** that seed 41900589 shows: all machines were off for 13 minutes, the ground gave the site a new epoch, and an app that is down then waits for no window. An excuse in the checker hid that saved case too, and was taken out |
| 92201449 | A generation began in a freeze. **The checker's:** a cancellation went back to a deploy with `--break-freeze` that had yet to begin, and rightly kept its leave. Mended |
| 92201204, 92201712 | An operation was refused within the quota. **The checker was wrong, and is mended.** Each was a rollback of the first release that a site had begun since its install or removal, as the crew's hold had kept the one before from running. The ground rightly had nothing to return to |
| 92200539 | A stateful replica started without its data. **The checker's:** a `retire` had moved it, and the site then lost every disk and answered for the request's repeat. The checker took that answer's time for the first |
| 92200995 | A release started that was neither intended nor good. **The checker's:** a rollback undid a deploy that had never begun, so the cluster went on with its stuck first install |
| 92201329 | An instance restarted under a hold. **The checker's:** under `maxSurge` its successor had started before the hold, and only the old one's stop came after |
| 92201690 | A site was put back, and nobody noticed. **The lab's:** the site noticed at its next contact, in the run's tail, where the lab had stopped looking. With other timing the same case showed **a fault of the product's,** now fixed: an image from while the site awaited the ground passed for a newly emptied disk if it had already heard of its epoch. Nothing older started, but no alert said that its data was old |
| 92200407 | Nothing started, though nothing was forgotten. **The checker's:** a lone controller was cut off from before its site grew until it lost its disk, so it had still been the only voter |
| 92201269 | The last serving replica was stopped. **The checker's:** it was the only one with room, since another app on probation kept the GPUs for its revert |
| 92201165 | A generation waits with no cause. **The checker's:** code was rolled back to a commit whose model that site had never had, and status said so |
| 92201679 | The same. **The checker's:** a required job waits for an operator after the crew's override, which needs no new epoch |
| 60100021, a later one | A revert never became healthy. **The product's, and [mended](single-fixes.md):** the old code kept a model that had been replaced before its verdict |
| 2170, a later one | A rollback was refused, and named `--to`. The ground had been restored, and the site had never reported the app. The checker takes that for a refusal over the quota. It was read, and nothing was changed |
| 92200257 | An outbox's newest crate is on no computer. **The product's, and open:** as in seed 610034, the second computer was frozen, the crate was taken once it was home, and the first disk was then damaged. The ground has the file |

Each excuse has a planted log that it covers, and one just beyond it (`usage/excuses_test.go`).

## After tickets, carriers, Compose and patches in parts

Someone who wrote none of the code ran these on 1510a38b, one after the other, on 32 cores that other tests shared. Each was run once, and no test, limit or seed was changed.

### The fault run
`test/faults/run --jobs 12`, with the fresh seed 571908, took 15 minutes at a load of 29 to 88 until its last two minutes. All 41 profiles ended, with 27,385 operations and 4,220 faults. 130 promises held, **2 broke,** 35 are left to tests, and two steps of the run fell short. **It is not clean.** `released` broke nothing: all five moves of a loaded fleet of 3.1 left no node behind. `keys`, `carriers`, `volumes` and `parts` broke nothing either.

| Profile | What happened | Who is wrong |
|---|---|---|
| `shipping` | P128, `probation-holds-the-wave`, for one generation | **The product, as in 3.1.** It was [mended](single-fixes.md) after this run. The aimed run that repeats it then reverted on the canary |
| `calm` | P24, `hook-first`, 98 times | The rule. It is not changed |
| `builders` | No node felt `flip` | The run. Its one flip struck a builder three seconds after that had been emptied, and changed no file |
| `sharing` | `replica-checks-urgent` was never put to the test | The run. The replicas made all 15 urgent patches themselves |

**A release that exits every four minutes passed a probation of ten,** and opened the next wave, whose cluster then reverted it. Its second exit came while the canary's agent was dead. By the code, `adopt` follows such an instance as unhealthy, so `trackRelapses` counts no relapse, and the judge hears of no flapping. A power cut had also come within 20 ms of the first exit, so the case was tried alone: two sites, and one kill of the canary's agent, for 50 s of fleet time, across the second exit. The wave opened on this build and on 3.1. With no kill, both reverted.

**No hook was skipped.** All 98 starts are of the outfitter's deploys, which have none. The client that answers a halt with `--abandon` gave that app three releases with a hook, and the rule takes an app that has run one hook to have one always.

Builders made only 1 of 170 patches in `builders`, and 3 of 39 in `sharing`. So P209 and P700 were hardly tried. Why the replicas kept the work is not traced.

**The plants:** 151 of 152 rules caught theirs. That of `replica-checks-urgent` had no record to doctor.

### Fresh seeds
1,246 of the 2,000 that were planned were played before the time ran out, and **none failed.** They were all 1,000 from 94500000, and 246 from 94501000, with 67,205 faults. That took four minutes with `--jobs 24`, at a load of 18 to 44.

### Two further runs
These were on 5ae0b373, side by side on three cores, with the machine at a load of 26 to 273. Each used a copy of one profile, and the same judge.

**Kills in the middle of a change of keys.** The faults of `keys` come at random times, and are not aimed at a change. Here each of 32 rotations and 21 revocations was met by a kill, 0.02 to 0.8 s after its command began. That struck the ground's leader, all its replicas, the site's leader, all its controllers, or the relay. Seed 925129 had 1,016 operations and six thefts, and all 41 promises that it tried held.

**A plan that repeats.** `replans` was given passes that repeat every hour, for nearly four periods. With seed 578774, 1,077 operations and 199 faults, all 24 changes of the plan reached every site. 42 promises held, and **P3 broke once,** for another cause. After a blackout an agent ordered eight starts, and each took 0.9 s to fork, where the median was 0.026 s. A newer generation's hook, which it ordered 0.6 s after them, began 0.27 s before the older instance. The decisions were in order, but nothing makes a hook wait for an earlier fork, nor did it in 3.1's code. What held the forks up is not known.

### What the manual promises, and no rule judges
Joining and keys (P610, P611), a carrier's rate and budget (P259), own values (P55), volumes (P790) and parts (P758) have rules. These have no row in [the promises](promises.md):

| Feature | Not judged under faults |
|---|---|
| Keys | Spares and their numbers, crews' tickets, pending keys, replacing a signer, a stolen relay or replica, revocations after a restore, and the refusal of a build that was signed earlier |
| Carriers | Urgent work first across sites, that no site starves, that a small budget brings whole releases, and the forecasts |
| Own values | That nothing is saved if one cluster lacks a value, that a cluster is *sent* only its own, values by label, each cluster's artifact, and signatures |
| Compose | All of `convert`, apps' names, `hosts` and `args`. A volume on a machine that loses its disk. The seeds draw these keys, but run no container |
| Parts | That a new leader sends only what is lacking |
| Plans that repeat | Everything. No profile and no seed draws one |
| The logbook | The budget for samples, and `--detail` |

Many have Go tests. One rule is also wider than the manual: for the outfitter's app, `history-true` would miss a wrong `replaced` after a probation has passed.

## Rehearsals, cases and soaks with tickets and parts

**CI.** 939fb6d5 failed in two ways, beside eight developers and at a load of up to 134: no seed drew the keys of Compose, and a carrier kept a small job behind half-sent ones. Both were mended at their causes. 21c16e8d passed in 954 s.

**The shared cases,** on 6bd86ebe with `JOBS=14`, in all folders but `scale` and `backlog`: 663 passed and 16 failed.

| Cases | Cause |
|---|---|
| Four of the five that must fail | As above. `admitted/site-put-back-runs-no-hook-twice` passed |
| Five that upgrade 2.0 straight to this release, or wait for level 3 | [They lose their subject](only-the-release-before.md#shared-cases-that-lose-their-subject) |
| Five of `wanted` | Their features are not built |
| `wanted/viewer-can-preview-a-commit` | It uses a plain viewer, and [a preview needs `--dry-runs`](keys.md#dry-runs) |
| `sizes/jars-on-a-fast-idle-link-take-a-quick-effort` | A new field stood in the middle of the log line that it reads. That moved to the end, and the case passed |

**A soak** of 80 minutes on 7399695d, from before this work, had 255 releases and no fault.

## Fresh seeds before the last changes
| Seeds | Result |
|---|---|
| 300 from 73100001, on f032825f | One failed, 73100140, and also on 04c390cd: a required generation waited for an operator "although its controllers lost nothing". **The checker's.** The site had grown, and its first controller was split from the new ones two seconds later, so it was still the only keeper when it lost its disk. It reached the ground all along, which the checker's count of keepers denies to a controller that is split |
| 900 from 73200001, on 7ecca71d | One failed, 73200332: an app was left with no good release. **The checker's.** A lone computer was put back to before the app's removal, started it, and repeated the removal. Two broken releases followed, and rightly had nothing to go back to |
| 120 from 62500000 | 62500043: a rollback skipped the release that had run. **The product's, and [mended](single-fixes.md)** |
| 2,000 from 73400001, on a5c7d6fe | Eight failed, and each does on 04c390cd too. They follow |
| 73400523 | A good release did not run. **The checker's, mended:** a cancellation had returned to a deploy with `onFailure: hold`, so the next failure was rightly left in place |
| 73400718 | A generation was never delivered. **The lab's, and not mended:** the ground was restored and the crew overrode the site, so both may have lost a later generation. Status asks for a deploy, which the lab's operator does not make |
| 73400921 | Code started on Files that newer ones had replaced. **The checker's, mended:** the newer ones were not for the code of a rollback that was still staged |
| 73401084 | A site was never heard again. **The product's, [mended](single-fixes.md):** it had missed a raise of its `keyVersion`, and so could not be approved |
| 73401336 | A secret's key was never handed over. **The lab's, mended:** a simulated standby had no keys. Reading that code gave one new known issue |
| 73401466 | Old crates stayed at a site. **The product's, mended:** it asked a restored ground only once |
| 73401479 | A removal below the floor never ended. **The product's, [mended](single-fixes.md)** |
| 73401743 | A release started that was never good. **The product's, [mended](bugs/cancellation-drops-a-waiting-last-good.md)** |
| 30 more that change keys | 73500139 failed: a stateful replica started without its data, and no loss was seen to be reported. **Not traced,** and a known issue |

## Rehearsal, cases, soaks and two cores before the last changes
**CI.** f3d9f506 failed one test, beside eight developers and at a load of up to 184. Error lines had brought the logbook's packages into every shim, which 7b59bea3 undid.

**Two cores.** In a fresh clone of 6eb55b5c, the README's demo took 134 s with its build, and its tests passed in 36 minutes.

**The shared cases,** on c340485e with `JOBS=8`, in all folders but `scale` and `backlog`: 663 passed and 16 failed.

| Cases | Cause |
|---|---|
| The five that must fail, and five that lose their subject | As before |
| Three of `wanted`, and `wanted/viewer-can-preview-a-commit` | Not built; a preview needs `--dry-runs` |
| `assumed/app-renames-across-its-directories-on-linux-5-15` | The shorter manual had lost that limit. It is back, with about 25 others, and the case passes |
| `wanted/command-line-builds-for-mac-and-windows` | One package did not compile, at a load of up to 390 and while the build cache was being swept. Alone, the same commit passed. The compiler's words were not kept |

**A soak** of 78 minutes on 04c390cd had 249 releases and no fault. Another began on 2ec1dd9c. The changes to timers that came too late for it are the outbox's repeated question, and the signer's wake-up.

## The fault run, at the end

Someone who wrote none of the product [repaired the run](fault-runs.md#the-rules-that-seed-571908-showed-to-be-wrong-or-idle), and played it as changes landed. Each seed was fresh, with two or three profiles at once on four cores. The machine's load was mostly 45 to 110, and once 200.

| Commit | Seed | Profiles | Broke |
|---|---|---|---|
| 04c390cd | 79400 | `exits`, `rewinds`, `passes` | P99, P101, P128 and P806, as that entry tells. `owned` stopped on a wrong flag of the run's |
| 04c390cd | 849757 | `released`, `builders`, `owned` | Nothing |
| 2f1302a2 | 386925, 221565 | `exits`; `rewinds`, `calm`, `sharing`, `crashes` | Nothing |
| 7ecca71d | 471404 | `disks`, `shipping`, `amnesia`, `heavy`, `storage` | Nothing |
| 87be0f9d | 288627 | `passes`, `restore`, `small`, `bearers`, `far` | Nothing |
| 7b59bea3 | 210753 | `crashes`, `upgrade`, `sharing`, `keys`, `paths` | Nothing |
| c340485e | 601754 | `owned`, `retirements`, `parts`, `errors` | Nothing |
| 4670263f | 86486 | `disks`, `images`, `volumes`, `lost-regions` | P704, [the run's and the manual's](fault-runs.md#two-more-rules-that-were-wrong). With twelve releases kept, the same seed held |
| a5c7d6fe | 193694 | `standbys`, `regrets` | Nothing |
| 86ec14ea | 231411 | `mirrors`, `carriers` | Nothing |

### Seed 498673
All 44 profiles ran once on b7490294, with `--jobs 8` on 18 cores, in 24 minutes. They had 26,477 operations and 4,603 faults. 139 promises held, **3 broke,** and 42 are left to tests. No step fell short, every rule was put to the test, and all 175 plants were caught. **It is not clean.** `released` left no node behind, in its five moves or its reinstalls from 2.0, 3.0 and 3.1.

| Profile | Broke | Who is wrong |
|---|---|---|
| `disks` | P5, `right-release` | **The product.** The rule is unchanged |
| `exits` | P101, `crashing-canary-opens-no-wave` | The run. The release before started again under the new number, and was counted as an instance, so the canary had exited only once. It now counts a generation's own release |
| `mirrors` | P9, `converges` | The run. A first install was saved 0.05 s before the ground lost every disk, and only its intent reached the sites. Status showed that truly, and the operator left out the manual's step of deploying it again. That step is added, and has yet to meet such a row |

**A rollback ran a deploy that the operator had gone back from.** It repeats on real processes, with no fault but a silent uplink. A and B have run. A rollback and a deploy of C arrive together, and C begins. `rollback --to last-good` returns to B. A deploy of D and a plain rollback arrive together, and C starts again. Without the first rollback, B stays. By the code, that unreported rollback takes B back, so the cluster passes over it, and finds C among what it had replaced. With the fix for seed 73401743, which is of the same kind, B stays in both. The rule would have missed this had C's hook run, since it allows a return to a displaced deploy.

**A second seed, 624552, was stopped after two minutes.** Starting it beside the first was a mistake: 22 profiles on 18 cores took the load to 410. From five minutes in, the load was 48 at the median and 90 at most. Its eleven unfinished records broke only `rollback-outlasts-retention`, for a rollback that was saved seconds before the stop. It counts for nothing.

Changes to the product landed after b7490294, and this run has none of them.
