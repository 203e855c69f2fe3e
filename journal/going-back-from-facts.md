# Going back rests on what the cluster ran

## The problem

The ground predicted which of a cluster's generations had run, from the calendar, pauses and waves. Each wrong prediction had got a rule of its own (`barred`, `overshoots`, `mayHaveOutrun`), and the last of those handed the choice to the cluster's *last good* release. That is not what it runs when a release is on probation, or is a job that has yet to run. So 3.1 had these, with no fault at all:

- A plain rollback went back past a wave that had opened without the ground (row 10).
- `queue cancel` went back two releases, and ran the older hook (`newest/cancel-keeps-*`).
- A sound deploy started the release of two deploys ago on free machines (`newest/deploy-on-probation-starts-no-older-release`).

## What was built

**The cluster remembers.** `Begun.Replaced` has up to two versions that a later generation replaced before they were good. With the current one, `Good` and `Prior` they make one list (`app/ran.go`). A revert takes its newest good entry, healing its newest settled one, and a return its newest that the intent does not undo. That return is then resolved into an ordinary named rollback, as a hotfix is, so probation, holds and jobs needed no new rule.

**The ground sorts steps into three,** in one walk (`wayBack`): sure, unsure and undone. With no unsure step above the newest sure one, it names that. Otherwise it sends `LastGood`, `Cancels` and the undone generations, in fields that 3.1 already has.

## Options

| Option | Result |
|---|---|
| The prototype: `LastGood` wherever a held-back step lies between | Passes row 10, and has the second bug above |
| Name the release, and let the cluster overrule it | It would never drop an undelivered deploy. But the step's origin, hash and size would change on a report, and a site that lost its disks would be sent another intent under the same number. Not built |
| Make the undelivered deploy required, so that it runs first | Runs its hook twice, and a blocked one blocks the way back. Not built |
| Let the cluster choose, from its own list | Chosen |

The price: where the cluster chooses, an earlier deploy that had not begun stays superseded. A cancellation warns of that, and `rollout resume` of a paused one is refused by name. It had been accepted, and done nothing.

## What the drawn test found in the first version

`TestGoingBackReturnsToWhatRan` joins a real ledger to real controllers. In its first 3,000 histories 32 failed, for these causes:

- Listing only the latest deploy as undone is not enough. A cluster can run a cancelled deploy, skip the cancellation, and then be asked to return. The list now has what every unconfirmed retreat undid.
- A staged deploy that is not yet due can fall due while the way back travels. It counts as unsure if the target is known to be there. If not, the ground names the target and warns, since an undelivered deploy is the commoner case.
- A cluster that skipped a rollback and then settled two undone releases has nothing left to return to. It fails the generation, and names `--to`.

A wrong guess: that an unproven scheduled job should always keep its schedule while its successor has no machine. One whose runs have failed gives way to the job before it, as in 3.1.

## Older sites

Release 3.1 chooses rightly only if every candidate becomes good as soon as it settles, and one generation is undone. Otherwise a site below level 4 gets a refusal that names `--to`. So does a relay or the ground, which keep only one good version.

The release that serves during a rollout is now kept beside the good one, so an app with a probation or a schedule counts one more copy in the quota.

## With the rule taken out

With `Replaced` left empty and no step taken for unsure, 10 of the drawn test's 150 histories fail: 6 go back too far, and 4 start an older release under a sound deploy. Of seeds 1 to 500, seed 37 fails the new check of which release starts.

Seed 346 found a fault of the first version. An app that was installed anew under a reported hold had nothing sure to return to, so its rollback was refused. It now returns to the newest deploy that is not known to have waited.

## A staged deploy that falls due on the way

Naming the target past a staged deploy was a prediction too. With 2 unreported, 3 staged and 4 undone, the cluster ran 3 while the way back travelled, and then went to 2. The drawn test had excused that. With the excuse taken out its 150 histories still passed, so the histories are now listed by hand.

**Tried: every staged step is unsure.** `mayOutrun` and `firstInstall` asked at the step's own time, and `wayBack.staged` was deleted. All of 1,500 joined histories passed. But the ledger's naive model failed 2 of its 1,000: if 2 is still undelivered, the cluster's choice drops it, and a cancellation must end as if only 4 had never been saved. In both, 2 was the first install, so the app never came. That trades one wrong result for another, and the model was not loosened.

**Kept: that rule for a plain rollback,** which promises only what ran before. A site that cannot choose gets the refusal that names `--to`. The price is the usual one: an undelivered 2 stays superseded.

**Then: every staged step is unsure, and the one corner is refused.** A cancellation needs "2, unless you ran something later". Three ways to say that were weighed, by reading:

| Option | Why not |
|---|---|
| Name 2, and let the cluster overrule it | The ground would believe that the step ran 2, whenever the next generation hid the report |
| The cluster chooses, but only after 2 has had its turn | A new wait, which a floor after lost disks can turn into a deadlock, and 4 must be kept from beginning meanwhile |
| Return to 3, at its time | If 4 has begun, it stays until then |

So `wayBack.staged` and `wary` are gone, and staged rollbacks count too, named or not. `checkStaged` refuses a cancellation or an undo whose target is unreported. The model allows that refusal and no other. In 20 of its 1,000 histories the staged step was a first install, which a cancellation had removed even if it ran by then.

## Files that are cancelled alone

The known issue blamed `required`. Of 60 cancellations of a commit's Files (required or not, with nothing, either half or both delivered), 24 started new code on the old Files, and `required` on the code made no difference. It takes only a cancellation that comes after a part of the commit. One that came in time left the code waiting for ever. `checkRemainingCode`, which guarded only the undoing of a change, now guards both, and also where the cluster chooses. The drawn commits no longer let a cancellation give Files to later code.

## A release that the last good one replaced

Seed 91100255 had a release on probation, `rollback --to last-good`, a deploy and a rollback, which brought the first one back with its hook. The ground took every step that had run for one that such a return spares. A probation, and a job before its first run, run without being good. They are now unsure behind that return, so the cluster chooses.

## Undoing a change below level 4

Two bugs were left there. A change to one app has no repeats, so its undoing brings back that app alone from a group that has reverted. And 3.1 reverts alone an app that first ran by an undo. Both need the commit before the change to be a group that can still fail, so `mayPartGroup` refuses just that. Refusing only once the revert is reported would leave the first bug for the hours that the report takes. The price is real: until a site is raised, two commits that wait together are taken back with `apply`, or app by app.

## The drawn test, with more acts

It now draws staged rollbacks and `--to last-good`, and acts after each way back. Of its first 2,100 histories 8 failed, and each was the judge's fault. Seven had a staged rollback that was due and that no report had shown, which may count or not. In one a machine restarted the instance that it had lost to a power cut.

Seed 91100296 was ended by the same change to `wayBack`: a staged hotfix had counted as a deploy before its own second generation, so the cluster chose, and had nothing. One of 6,000 fresh histories fails the naive model (94465: after a freeze, a cancellation and then a rollback both return to the first install, where the model wants a refusal). It has no staged step, and is not traced.
