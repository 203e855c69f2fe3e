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
