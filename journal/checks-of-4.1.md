# The checks of 4.1

## The first stage on bugs

### Testers
Every tester was a model that had written none of what it tried. Each find was shown on real processes, and passed with its trigger left out. "New" means that 4.0 does not have it.

| Part | Minutes | Finds | New | What they were | Still open |
|---|--:|--:|--:|---|--:|
| The core, with a record under 544 faults | 47 | 9 | 0 | Freezes that let work through, overlapping runs, a rollback that went forward | 1, and 1 narrowed |
| Clients and connectors | 30 | 9 | 0 | Lost samples, silent gaps in `events`, `wait` behind a proxy | 3, and 1 mended only in the manual |
| The operator's tools | 52 | 4 | 2 | Stranded sites, and older packages at level 5 | 1 |
| Fixes to going back and freezes | 24 | 10 | 3 | A probation that ended, settings that were dropped, freezes | 3 |
| Fixes to stops, dumps and data | 23 | 6 | 4 | An older dump in silence, reverts that stalled | 0, but for one variant |
| Fixes to wide fleets and the logbook | 28 | 9 | 3 | Secrets past 4.0's limit, fast clocks, own artifacts | 5 |
| Fixes to volumes and Kubernetes | 17 | 9 | 7 | Dropped rollback hooks, refusals, a deleted backup | 1 |
| Fixes to keys | 28 | 5 | 3 | Controllers that were kept out, a stolen agent | 1, and 1 below level 5 |
| Fixes to groups | 21 | 6 | 5 | A group that reverted below what its partner needs | 2 |
| The second fixes to Kubernetes | 15 | 7 | 3 | Second instances of the first | 3 |

That is 74 finds, and 30 came from fixes. **Nearly every fix that had a tester broke something,** so one that had none should be doubted. These had none: the last changes to groups (03dc95ca), to custom hooks and `convert` (d3260ed7), and the second fixes for fast clocks and sealed secrets. Most testers ended before their time.

The core's record was checked against about 30 promises, and not against all. It left out restores of the ground, wrong clocks, upgrades, probation, hotfixes, secrets, outboxes, containers and wide fleets.

One fix was undone: [a restore that went on without a dead controller](bugs/restore-waits-for-a-dead-controller.md) could load an older dump.

### Changed checkers
| Change | Second reader | Then |
|---|---|---|
| The judge of `way_back_test.go` | Looser after `--to last-good` | Narrowed, and read again |
| `score.revertsPastUndone` | Too wide, with two histories to show it | Narrowed. Both are planted, and a third reader ran them |
| `usage.mayHaveForgottenFloor` | Slightly wide | Narrowed. It still takes any earlier generation for the floor |
| `showsABreach`, which now tries 25 timings | Any breach would pass | Each seed names its breach |
| The simulated operator's new request id | [Slightly less strict](bugs/refused-deploy-is-saved.md) | Kept |
| `undo_test.go`, `mayPassOver`, the lab's LAN, a Kubernetes test's clock | As strict, or stricter | |

`TestSecretsAreNotSealedForADeployThatCannotBeSaved` has one more cluster, since the limit that it passes was raised. Tests of what served 3.1 [went with that](only-4.0-beside.md).

### Runs
- **The soak,** on 27f31d98, had 285 releases in 90 minutes, and no fault. That commit has only the first fix.
- **The cases that passed before,** on ec6ab915, without `scale` and `backlog`: 662 passed, and 17 failed. Thirteen of those are listed as failing. One needs Firefox, which was not installed. The other three failed at a load of about 100, or while their checkout changed, and passed on a later commit.
- **The cases of the open bugs,** on ec6ab915, without `heavy` and `crowded`: 115 of 159 passed. More were fixed afterwards, and one fix was undone. Those that still fail are in `test/known`, or have a test in Go, or [can no longer be set up](only-4.0-beside.md).
- **Seeds 1 to 500** pass on d3260ed7. No fresh seeds were drawn.
- **The first rehearsal of CI** failed in four ways, all from fixes that met: two tables that lacked a new field, a test at exactly the new limit of secrets, and five seeds. A later run of the tests found that `regexp` had reached the shim. The load passed 150 in that rehearsal, and 100 at other times.

### Seed 164273
All 44 profiles ran once on d3260ed7, with `--jobs 13` on 32 cores, in 15 minutes, at a load of up to 140. They had 24,888 operations and 4,503 faults. 141 promises held, 43 are left to tests, and **two broke, so it is not clean.** `released` took a fleet of 4.0 through the upgrade, back, the raise, and reinstalls from all four packages.

| Profile | Broke | Who is wrong |
|---|---|---|
| `crashes` | P5, `right-release` | The rule. A rollback named a deploy that had never run, and was superseded. The next rollback undid what had superseded it, and rightly ran that deploy. The rule knew only of releases that had run |
| `disks` | P46, `history-true`, twice | The rule. A rollback to a deploy that never passed has a probation, and is `replaced` if that is cut short. The rule allowed that only of a deploy |

A second reader agreed from the records and the manual, found both new cases too wide, narrowed them, and added two plants for each. The two records then passed, and the 76 plants that they can bear were caught. The run was not played again, and no further reader saw the narrowed rules.

## The stage on speed

### Testers
Each was a model that had written none of what it tried, and had 15 to 35 minutes. "New" means that a change of this stage brought it. The first tester tried the earlier stage's last fixes.

| Part | Finds | New | What they were | Still open |
|---|--:|--:|---|--:|
| The first stage's last fixes | 9 | | Groups, Kubernetes backups, a slow ground's samples, `convert` | 0 |
| One reading, hotfixes over volumes, a slow clock, marks | 9 | 1 | Three more ways for a hotfix to lose writes; a restart that needed its manifest | 1 |
| Spare trees, packs, TLS buffers and the encoder | 3 | 2 | A spare held an outbox's room, and an app's inodes | 0 |
| The wide ground, and room at a relay | 4 | 2 | Readers stalled urgent commands; a watch had no cursor | 1 |
| The return of dumps, hotfixes, jobs and hooks | 6 | 5 | An older dump and another site's were loaded | 1 |
| Freezes, groups, and a hotfix that awaits a deploy | 6 | 4 | The hotfix was lost or held up | 2 |
| Room at a site, the spill, and patches that are given up | 1 | 1 | Files were counted against the wrong disk | 1 |
| Swift patches, and narrower replanning | 2 | 2 | A missed window; a paid link's bytes | 0 |
| The fixes of the last four's finds, and a small urgent patch's spare copy | 4 | 2 | A store under `HOME`; a first dump; second instances of the hotfix and the window | 1 |

That is 44 finds, and at least 19 came from this stage's changes. None showed a change for speed losing data, or starting wrong bytes.

The fixes of the last tester's finds had no tester, and nor had those of a lowered budget and a rollback's backup. [Fewer idle repeats](idle-repeats.md) had none, and were taken out. The tester of narrower replanning did not confirm that any site was passed over. The tester of dumps did not try three controllers.

### Changed checkers
| Change | Second reader | Then |
|---|---|---|
| The stand-in's check leaves out the row of its new real site, which `wait` judges, and counts that site | As strict for every site that it had | |
| The search's model lets a deploy fall back to any good release that is still there | None | |
| Two tests that demanded a bug were replaced: a group's room, and old code with later Files | None | |

### Runs
- **Soaks:** 267 releases in 85 minutes on 1099a391, and 238 in 75 on 42fb9f01, with no fault. The second began before the changes to room, dumps and delivered patches, and its releases are too small for spares.
- **Two days of the whole fleet** [kept every promise](the-full-day.md).
- **Seed 993473, under the race detector,** on b6dca84a: `heavy`, `parts`, `sharing` and `images`, beside other work at a load of 110 to 130. No race was reported, and 31 promises held. **P34 broke 14 times in `sharing`,** where deploys got no answer in 30 s, and that profile did not reach its faults of decoders. The detector and the load may be the cause, which was not shown.
- **CI** passed on 522f473c in 2,741 s, beside seven lanes.
