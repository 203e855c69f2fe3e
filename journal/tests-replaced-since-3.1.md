# Tests that were replaced since 3.1

A wrong test may be replaced only by one as strict, checked by someone else. This is that check of the changes from 2b1b8942 to 95a6bcd1, and of 225bf54c. The reader was a model that wrote none of them, and had about twenty minutes. It read the whole diff of `lab/score`, `lab/usage`, `test/faults` and the promises. The last section says what it read only in part.

## Tightened

Each still passes the seeds or the record that it concerns, and none showed a bug. No falsification was planted for these, so it is not shown that each new clause can fire.

| Change | Verdict |
|---|---|
| `test/faults`, `right-release`: a way back may take up a displaced rollout | Right, but any version that had ever been superseded after its hook would do. Now the ways back must be able to have undone each deploy that succeeded since. The record of seed 288455 was judged again, and holds |
| `score`, `checkStop`: a crash during a wait is no stop | Right, but a crash on any machine excused it. Now only one on that machine does |
| `usage`, `leavesOut`: a lone model is for the code that was wanted | Right by the manual, but one rollback excused all other code for good. Code that is first deployed after the model must get it, as before |
| `usage`, `unfollowed`: a repeat may stand aside | Every repeat, and every deploy that might take one along, was exempt. Both are now judged where the repeat has started a release that had failed |
| The lab deploys a job again when status asks | The limit is real, and the checker is unchanged. But the ground's status was its own excuse. Now a cluster that is still in its first epoch gets no second deploy |
| Seed 41900589 is a `TestLimit…` | The manual of 3.1 did say that the window is passed. But any finding would pass the test, and now only that one does |
| `TestARollbackDoesNotLetOutAStagedRelease` wants no release named | Right, since the named one was the bug. But that left its subject to `TestGoingBackReturnsToWhatRan`, which let a way back start a staged release early. That is now a fault there. Rollbacks are no longer excused in it, which is stricter |
| The limit on a scheduled time under a fast clock | It gave up more than the manual and the code do. It now has their exception |

## Still less strict

| Change | Verdict |
|---|---|
| `score`, `rollbackVersion`: the cluster may choose | Needed by the design. But after any earlier hold, time or wave, a generation that left no trace may be either passed over or started, where the old rule took one answer. The record cannot tell whether it began. `TestGoingBackReturnsToWhatRan` forbids a return to what was paused, staged or behind a wave, but not to what only a hold or a freeze kept from running |
| The ledger's model of undoing, `inDoubt` | It takes "last good" or a refusal wherever an unreported generation could have waited. The same test has that burden |
| `usage`, `unfollowed` | A repeat of a generation that still runs is not judged, though the manual reverts it if its group had not passed |
| `usage`, `leavesOut` | After a way back, a lone model need not reach earlier code of the same commit, other than the one that was wanted |
| The lab deploys a model when status asks, `mendModel` | Both waits are in the manual. But it goes by the cluster's own note and any later epoch, so a needless wait after a loss would be mended and not found |
| The lab deploys a job again | A service is excused only if no report of it was shown since the vouch. A job has no such condition |

## As strict

| Change | Verdict |
|---|---|
| `usage`, `mayWait` for a decision | A required job with no schedule runs at most once, as a hook does, and has the hook's condition |
| `usage`, `awaitedOf` | Only for the new kind of deploy, and it is the manual's rule |
| The `apply` theme keeps `Needs` in its last deploy | It mends the draw: a scaling changed a setting too. Needs are still drawn both ways |
| The themes' other changes, which the list left out | They add steps and a theme, so an odd seed may draw another case than under 3.1. The saved cases keep the old ones |
| `usage`: `otherCommit`, `checkStandIns`, `checkReturns`; `test/faults`: `no-older-release` | New rules |
| The rest of `score`, `usage` and `test/faults` | Statements moved out of `if` headers, and rollbacks were added to a load. No other rule is looser |
| Nine known seeds must now pass | Stricter. Two new ones, 84700054 and 84700431, are expected to fail |
| The profile `released` runs 3.1, and `third` is gone | The same steps and limits, with one more kill of each ground replica. The crew's audit is now judged there too |
| The `Released…` and rescue tests install the ground's package first | Every assertion stays. The mixed log's sign-on is now saved by 3.1 |
| Kubernetes' late writes are made as 3.1 makes them | Every assertion stays, and the refusal has its own test |
| Trees share no inode; a request id whose file gained waves; a stranger on a one-way link; a crew's command of 3.0 | Each asserted the bug, and now asserts its absence |
| Removed Files stay while they are used | The same assertions, on real Files |
| A member that gave its room away | It no longer demands the revert at once, but demands the note, and the revert once there is room |
| `TestTheManualHasTheChangelogsUpgradeSteps` | It passed for a while with no steps, and is restored |
| A twin after a lower count of machines | Now an ordinary test |
| Nothing is added to a saved change; earlier code alone is refused; a stuck upgrade of a job | They lost their subjects to the design, and each has a test of the new rule |

## With the work on speed, scale and keys

A second reader read these 17 changes, and ran none. Ten were accepted with no reserve. The others:

| Test | Now | Verdict |
|---|---|---|
| The naive model's `judgeCancel` | Allows one more refusal, behind a staged generation | It follows the manual's new rule |
| The fault run's P97 and P202 | Take a loss anywhere in the site; excuse the last words on a full disk | Looser, for [sound reasons](fault-runs.md) |
| The test of metrics without a token | Asks the guard itself, with other computers' addresses | Narrower: it would pass if a node stopped using the guard |
| `misreported`, in `lab/usage` | Allows an unknown row after a restore and a loss, with an alert | Looser; the reason holds |
| `starting` and `judgeReturn`, in `way_back_test.go` | Allow a machine to restart what a power cut ended, and an overdue staged rollback to count or not | No earlier check is lost |
| Comparing a fleet file, in `lab/sim` | Ignores the signing policy while the simulated ground is stolen | The reason holds |
| Which machines expect a release | Lost its case of a small release | Against, until `TestOnlyAPatchThatIsStillBeingAppliedIsAnnounced` was added |

## The promises

Of the promises themselves only that on Files changed, and it is stronger. The limits on gateways' clocks and on late writes to Kubernetes are narrower, and that on Linux 5.12 is gone. The new limits were known issues of 3.1, and [another review](impossible-rows.md) weighed them. It called the window a bug; an app that serves now keeps it.

Five are chosen sides, and follow from no lack of knowledge alone, though the section's first line says so: the five minutes of a young image, the 15 s for a revoked site, an older start after an override, power cuts in a probation, and the window that an app which is down passes. The wording on lost hooks went from "released" to "sent", which is narrower: a hook that was never sent stays a known issue.

## Read only in part

Of the changes to the ledger's tables of cases, only the first were read. Not read: the tests of level 2 and of 3.0 that were deleted with that code, the deleted scripts on reinstalls, and the shared cases that were adapted to go through 3.1.
