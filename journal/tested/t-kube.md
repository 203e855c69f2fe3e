# Testing Kubernetes, and calling a removal off

## The hole
The rewrite made a removal wait for its `pre-delete` hook. A hook that failed then held up every later generation. The only way on was `--abandon`, and any one let the purge go on with no backup, even that of a rollback meant to save the app.

## The rule
- A later generation's `--abandon` calls off a removal that is stuck. That removal fails, and deletes nothing more. One that is not stuck is done as before, so `remove --purge` and then `deploy --abandon` still starts afresh.
- The decision is one write to the inventory (`CalledOff`), since several machines may be at the removal. It also sets `Reverted`, the fence that 25c844c knows.
- `remove --abandon` skips hooks only after another removal was called off. The flag also waives required generations, and the ground tells users to add it for that. A removal inherits it from no generation that it supersedes.
- The site forgot its last good version when the removal began, so it takes the next deploy for an install. Undoing that would finish the removal with no hook. While `CalledOff` stands, an undoing leaves the objects, and says so.

| Considered, and not built | Why |
|---|---|
| Any later deploy calls it off | A purge and a reinstall, sent together, would start on the old data after one failed backup, with nobody's word |
| A plain rollback calls it off | It needs a second field in orders, and a rule for a hook that still runs. The status names the flag instead |
| The controller lets the removal yield | Only the inventory knows whether the hook has just succeeded on another machine |
| Giving the site its last good version back | The keepers' `Purge` only rises, and voids each version before it |

The costs: one who knows that a hook is broken needs two commands, and so a second round trip. A deploy that fails just after a call-off is not reverted; `rollback --to` works then, and a plain `rollback` is refused.

## Found and fixed
| What | Brought by |
|---|---|
| The hole, with `remove --purge --abandon` as a first command, and with a superseded deploy's flag | The rewrite |
| A custom object of a kind that the release defines was refused for taking an operator's field only after the migration had run | The rewrite |
| A purge with the generation of the inventory's holder counted as undoing an install, and passed a failed hook. Found by reading; no commands were found that reach it | The rewrite |
| What could not be pruned was not in `status`. My first fix left the note there for an hour after the object had gone, since no report was due | The rewrite, and me |
| The console's forecast lacked `Target.Removal` | |

## Tried on real processes, with no fault found
- Helm 4.2's `helm create`, installed afresh and handed over from `helm install`, through 11 generations. Between them: `kubectl rollout restart`, `scale`, `set image`, `set env`, `rollout undo`, `get | apply`, an autoscaler's object (with no controller), and changes of port and Service type. The one refusal was right.
- 26 kills of all agents, each just after a write, over installs, upgrades, a revert, a removal and a purge. Each hook ran once, and claims kept their uids until the purge.
- A move in mid-migration, and one in mid-backup. The two machines that returned after the purge was called off deleted nothing.
- An app of 25c844c, passed to this program, back, and again, at level 2. No pod or Job ran for that.
- A hold and a restart of the agents during a migration, and during a backup. A pruned set with `whenDeleted: Delete`, and a claim that a custom object owns.

Narrow accounts were tried only in Go tests, on a real API server.

## Second reading
| Test | Verdict |
|---|---|
| `twice`, and `converted`'s wait for an owner | Nothing showed any more that an owner which comes back in time is read, each time. Restored as `blip` |
| `TestACheckThatCannotReachTheServerIsNotHeldAgainstTheRelease` | Deleted, and nothing else tested `health.Blind` here. Restored as `revoked` |
| The masking tests | They moved to `post-delete`, while a `pre-delete` hook's last words now reach `status`. Added `stuck` |
| `failing` | Right, since the rule changed. `removal` now asserts that a failed `post-delete` hook stops nothing |
| `slow`, `TestAServerThatHangsIsWaitedForOnce` | The new test is as strict on what counts as an outage. Two waits now follow each other, which is harmless, since a hung check's time is given back |
| `settle`, `tries`, `dropping`, `refused`, `withdraw` | Right: pruning is apart from health, and a removal reports its waits. `dropping` now checks the status too |
| `TestAPurgeSaysWhatItMayHaveLeftOutside`, `TestAKubernetesAppsWholeLife` | Right: a plain removal can leave things too, and a restart applies nothing |
| The test kubelet | Right: a pod that cannot pull is `Pending` |

## The interruption test's time
With `-race` on four loaded cores it took 118 s, in one run. Its steps now run side by side, and the fake sorts only what a list returns: 52 s, in one run beside a fleet.
