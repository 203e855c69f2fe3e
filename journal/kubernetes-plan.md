# Kubernetes converges on a plan (rule E)

## The problem
At 25c844c a rollout was a script of fifteen steps on one `instance` type with 114 methods. Flags (`makingWay`, `heldBack`, `onTrial`, `wrote`) said which step was undoing which, and eleven waits were fractions of the deadline. Thirteen of the 44 known bugs were here.

The journal admitted more. These five were reproduced on 25c844c with a real control plane:

| Did | 25c844c |
|---|---|
| A purge whose `pre-delete` backup fails | The claim is deleted |
| A plain removal; a claim is owned by a pod of a custom object | The claim is deleted |
| The same, through a Secret that the account may not read | The claim is deleted |
| A probe that does not fit the crew's | The crew's `nodeSelector` goes too |
| A failed install; the crew has added a variable and a container to the handed-over Deployment | Both go |

Bug 44 was reproduced on real processes, once each: the API hangs for 20 s, from 11 s into a deadline of 15 s. 25c844c fails the sound release, and this version runs it.

## The design
`plan.Make(desired, memory, snapshot, now)` is pure. `converger.check` calls it until a plan makes no write.

- **Reads are asked for.** What to read depends on what was read, so `Make` returns the queries that its snapshot lacks, and is called again. A query that is not answered yet is an ordinary `ErrNotYet`, and such a plan is thrown away. Reading a fixed set first could not follow owners. A reader behind an interface would not be pure, and would read one object at a time.
- **A dry run is a read.** So the plan knows whether an apply fits, needs an overwrite or needs a replacement, and what it would do to others' fields. `vet` is the same code with its actions thrown away. A write that the account may have no right to is tried first too (`optional`), so no plan has to remember a failure.
- **The inventory is saved once, before the actions,** and records only intent or what was seen. A write that must precede another gets a plan of its own. That is why no crash point needs code.
- **Time is `waited(key)`:** how long every plan has asked about something. There are two bounds, `patience` (a third of the deadline) and `grace` (30 s at most).
- **`Memory`** is all that an instance keeps: whether it has begun, which objects it has settled or made, its waits, and its last creation.

| Bug | Rule | Where |
|---|---|---|
| 23 | A new version may not change a field that another manager has and the last manifest did not name | `fields.go` |
| 24, 25, 29 | Refused before the first write | `vet.go` |
| 27 | Every deletion passes `awaitHook`. `--abandon` travels in `Intent`, `Record` and `Order` | `hooks.go`, `cluster/app/abandon.go` |
| 28 | A stranded pod is pointed at any release that the machine has. Otherwise its run is deleted | `job.go` |
| 30 | A hook has the stamp of the version that wrote it | `restoreHook` |
| 31, 32 | `Untidy` is apart from `Verdict`. In going back, only what may be an operator waits | `prune.go` |
| 43 | Undoing a late write no longer touches the inventory, and a purge never goes back | `undoLateWrite`, `beginRemoval` |
| 44 | Only a check that began after the deadline fails a version, and a hung one's time is given back | `agent/trial.go` |

26 and 33 are limits in `docs/promises.md`. Half of 26 is gone: the stamp lets the rightful instance mend a late update unaided.

## Where it differs from the proposal
- **It is not smaller.** `runtime/kubernetes` went from 3,820 lines to 4,113, and `kube` from 1,790 to 2,105. The script and its flags were a small part. Most lines are facts about Kubernetes, each with a bug behind it, and the new rules (`vet.go`, `fields.go`, hooks, `mayServe`) and the reading layer added more than went. Moving those facts to `kube` would meet the number and change nothing, so it was not done. What could really go is behaviour: Namespaces' marks (150 lines), restoring handed-over objects (about 400 with `kube`), and bare sets (60).
- **The stamp is not a hash of the content.** It was at first, which meant marshalling every manifest in every call of `Make`. The version, the restart and the registry decide the content, so it is those.
- **`Change.Back` stays.** 25c844c reads it, and a second machine at the same removal is not told.
- **One fraction stays.** A hung rollback hook must be given up before the revert's own deadline.
- **The permission to take fields is an annotation,** not a key of the spec. It names one object, and needs no level.
- **Images have no address that outlasts a machine.** A kubelet cannot resolve a Service's name, and a virtual address is the site's to give. Nor are a running Job's images pinned on the machine.
- **Objects that were handed over are not refused.** Their maker owns even the defaults, so nearly every later release would be. Values that are as in the copy may be taken, and `returnFields` gives them back in a revert.

## Speed
`go test ./internal/runtime/kubernetes -run '^$' -bench Rollout`: ConfigMaps on a real API server, from the start until healthy. Old and new ran alternately, three times each, on four cores of a machine whose other cores were busy (load about 40).

| | 5 objects, old (ms) | new | 999 objects, old (s) | new |
|---|---|---|---|---|
| Install | 74, 75, 84 | 47, 57, 58 | 11.9, 11.9, 12.1 | 4.6, 7.7, 8.0 |
| Upgrade | 72, 74, 80 | 50, 58, 65 | 11.6, 12.3, 16.2 | 6.8, 7.6, 8.3 |
| An agent's restart | 69, 75, 81 | 17, 18, 21 | 8.2, 10.0, 13.4 | 0.26, 0.26, 0.31 |
| Removal | 74, 83, 88 | 40, 58, 60 | 8.9, 9.2, 10.4 | 5.1, 5.3, 6.8 |

Each by itself, one run of 999: without the list in `readTogether`, a restart, and so a check, takes 0.67 s against 0.22. With a fence that reads the whole inventory and not its metadata, an upgrade takes 8.0 s against 6.5, and a removal 7.6 against 5.3, which is near the noise. Writes stay one at a time, each behind a fence, so that only one can be late.

**The cost.** Each check now reads every object, not only those with a status. Each version writes every object, for its stamp. Admission webhooks see one or two dry runs of each.

## Wrong guesses
- *A late write creates an object only if the plan saw none.* An update becomes a creation when the object is deleted meanwhile. `Action.Over` compares uids.
- *Replicas are taken only by an apply.* An overwrite sets them too, and a rollback then scaled to one. The old tests caught both.
- *A recorded failure can end the next instance at once.* The fake server showed that a crash then skips `hook-failed`.
- *`vet` can ignore whatever may pass.* A controller's write crossed one dry run, so a release was refused only after its migration had begun. That showed in one of two runs of `unfit`. It now waits out a conflict.
- *Any other stamp is a late write.* `kubectl rollout undo` copies an old one back, which would have been undone at the next check. Found by reading.
- *A restart is not known to be the last good version* (a lead). The test passed with the fix taken out, so the fix was dropped and the test kept.
- *Every `Withdrawer` reports each check.* The simulator's does not, hence `RemoteChecker`.

## Tests
`TestAPlanConvergesWhereverItIsInterrupted` plays eleven steps of an app's life on a fake server. It cuts each of their 179 writes short in three ways, and demands the same objects, Jobs and deleted claims. At first it passed with `keepScale` taken out, so it now checks replicas and who has them. The fake has no pods, lists are one field there, and controllers act at once, so sets, finalizers and lists are tested on the real server, with `driven` moving the clock.

## For whoever fixes the next bug
- Print the `Plan`. A check that never rests has an action whose effect the next plan cannot see.
- `Make` must not edit what it reads, or `Desired.Objects`. Two dry runs of one object need different purposes.
- Go on past an error in a loop over objects (`each`, `sum`), or each read costs a round of its own.

Known, and not built:
- On a site of 25c844c, `--abandon` does not reach Kubernetes.
- A rollback or a revert is never refused, so it can take others' fields. The log says so.
- An object that 25c844c applied has no `lodestar/fields` until this version has applied it once, as it does when it starts.
- `remove --dry-run` reads manifests, not the inventory.

## Known bugs taken up later
**A hook lost its rights in a revert.** "In use" meant "named by a pod's spec", and no spec names a role or a binding. `hookWithRight` follows the account of a hook at work to its bindings, and those to their roles. Keeping every right while any hook runs would be shorter, but a hung hook would then keep what a failed release granted to others. Not followed: a role that only someone else's binding, or aggregation, gives the hook.

**A removal's dry run read one release.** It now joins the last that ran with every later one whose wave has opened. One that was reverted counts only for its data, which a purge deletes. Hooks are still the last good release's, as on the site. The ground cannot know how far an upgrade came, so it may list an object that was never made, and a later release that it cannot read adds nothing. Reporting the inventory would be exact, but costs bytes on every link for a rare question.

**Items that others removed came back with a handed-over object.** A list was restored from the copy, with others' additions only. Now an item of the copy returns only if someone still manages it, or the app applied or dropped it (`kube/items.go`). The first idea, that whatever the app never applied and is gone was removed by others, is wrong: an overwrite drops the maker's items too. So those are noted in the copy first. An item that an earlier unproven version applied still comes back, whoever removed it. 25c844c noted no overwrite, so if the site is upgraded between its overwrite and the revert, those items stay away.

**No revert after a removal was called off: read, and not changed.** `Record.Begin` drops `Good` when the removal begins, and the keepers' `Purge` only rises and voids each version before it. Keeping `Good` in the record alone would be refused a permit after a purge, and lost with the log. The cure is to raise `Purge` only once the removal can no longer be called off, which changes the keepers' rule and needs a level gate and drawn histories. There was no time to make that sure. Its row stays.
