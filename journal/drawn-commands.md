# Drawing every key and command

## The problem

At 25c844c, the seeds passed while 41 bugs were known. Every simulated service had one stateless spec, and no operator cancelled, restarted, drained or reverted. The seeds ran 16% of `homes.go`. Each bug had been found by a story written for it, so nothing looked for the next one, and three rewrites were about to begin.

## Three nets

| Net | Plays | Speed on 4 cores |
|---|---|---|
| Histories, `cluster/history_*_test.go` | One cluster on the controller's rig, with a stand-in ground | 140 a second |
| The model, `ledger/model_test.go` | The ledger alone, beside a cluster that settles at once | 1,000 to 2,000 a second, on one core |
| Odd seeds, `lab/draw/commands.go` and `lab/usage` | The whole fleet | 8 a second |

All judge only what is seen from outside: starts, stops, reports and answers. So they survived the rewrites with changes of names alone.

### Why a second checker

`lab/score` works out from the scenario what each op must lead to, which is how it can measure lateness. With a cancellation that races its deploy, there is no one answer. Teaching it every key would have put an excuse into each of its tight rules. So `lab/usage` says only what may never happen, and what must hold at rest, and a seed draws one workload or the other.

"Everything ends" needed an operator on call. It lifts holds, enlists, retires and decides about data. Each wait that is left must have a cause that the checker confirms from the commands. Then a plain deploy must run.

### Themes

A bug that takes six given steps is never drawn from forty kinds of step. Each run takes one of twelve themes, most with under eight kinds. Machines are named by role (`host`, `away`), and resolved as the step is played, so that a retirement meets the machine that is off.

### One generator

There were four ranges of seeds, and the default range drew least. Now all seeds share one generator. Even seeds from 10,000,002 drew what they had before. The one odd seed that a test pinned became a saved case. CI's 500 seeds take 300 core-seconds.

## What the draws find at 25c844c

The lab was put on 25c844c's tree, with stubs for the commands that it lacks. Two rules that it breaks in every run of their kind were switched off: a restart under a hold, and an empty start on a wiped home. Only the themes that can reach each bug were played, and a rate is over all the odd seeds of the range. The seeds are those of 83c9fd4.

| Bug | Seeds | Rate |
|---|---|---|
| 1. After a loss, a former home decides where a replica starts | 1231, 11415, 23909 | 3 in 12,000 |
| 6. An old disk replaces the crew's later word | 15197, 17285, 29969 | 3 in 16,000 |
| 7. An old disk repeats a restart | 353, 1613, 8031 and others | 47 in 16,000 |
| 9. The app stays down behind a failure and a staged removal | 1011, 3223, 4243 | 3 in 4,000 |
| 12. A deploy after a removal waits until the cluster is heard | 1457, 5265 | 2 in 4,000 |

In the two seeds of bug 1 that were traced, the replica starts on its former home's stale data. Histories find the empty start itself: seeds 7847 and 10160 of 12,000, as drawn at b311bb1. They find bug 6 six times in 30,000.

These rates are low. CI's 500 seeds would miss each of them, so each fix keeps its own test.

700 odd seeds and 60 others ran 92.5% of the statements of package `cluster`, and 92% to 99% of `app`, `place`, `homes`, `site`, `keeper` and `known`. `agent` had 88%. The whole folder had 87.5%, since the simulator never runs `appdir`, `datatag`, `origin` or the crew's client, which touch real disks and sockets.

## New bugs

| Found by | Bug |
|---|---|
| Seeds, 1.2% of them | On a link that never closes, a node that lost its state after a change of keys never got the charter again. No seed had ever drawn such a link |
| Seeds | After a cluster lost every disk, a job that had failed was shown as running, and history followed |
| Seeds | A second instance of bug 12, after its fix: a purge five seconds after a deploy |
| Seeds | After an override, a replica started empty on a wiped home without a word |
| Seeds | After an override, a generation that only waited kept the good release from being healed, with no note |
| Seeds | A Kubernetes app was ordered onto a machine without that runtime while the right one was drained |
| Seeds | An app that became stateful after a retirement had its live data set aside, or the controller spun |
| Seeds | A stateful job's run that was claimed just before a declaration was never permitted, so its schedule stopped for good. The homes were recalled only once no claim was open |
| Seeds | After a loss of every disk, an app stayed down behind a paused or waved generation, and status named no remedy |
| Seeds | An unanswered drain, given to a leader that had just been cut off, undid a confirmed retirement when that leader returned. Both had one revision, and a hash chose. Revisions now begin anew from each term, which needs no new field |
| Histories | Status stayed stale after a stop in a stuck rollout |
| Histories | A restart did not count a machine that had just been lost against `maxUnavailable` |
| Histories | A retired machine that returned was given an instance |
| Histories | A revert stopped the last healthy instance |
| Histories | A machine that was off through a declaration brought an old hold back |
| The model | A cancellation installed a release that the cluster had skipped, also after the crew's revert |

The model agreed with the ledger on the target of every rollback. Its rule for a cancellation is a counterfactual: the cluster must end as it might have, had the deploy never been saved.

## What failed, and wrong guesses

- **Losing disks as one step among others.** Runs lost them again and again, and never built up anything to lose: bugs 1, 6 and 9 came in none of 4,000 odd seeds. Drawing the steps before and after one loss apart found 1 and 6.
- **Bug 9 was drawn all along, and the checker passed it.** A cluster that had forgotten an app, and had only a staged removal waiting, broke no rule. It was found by writing the bug's story by hand and seeing it pass. Most rules have a planted violation in `usage_test.go`, but only a known bug shows a rule that is missing.
- **Histories of up to 14 acts** never found bug 6 in 42,000. It takes about eight. A third now have up to 32.
- **No bound on callbacks.** A controller that spun hung a sweep for ten minutes. Spinning is now a finding in both nets.
- **Partial plans on links that never close.** A plan that missed a link's only contact could never be replaced. Those runs draw no changes of plan.

## What the rules excuse

- Availability, ports and drains are judged only on a cluster with no fault for 20 minutes, and not at all in a run that upgrades Lodestar.
- Nothing is judged of the way that a site takes after it is put back from images, only where it ends.
- An empty start needs no word if every disk was lost before the ground heard that the generation ran.
- Once the ground has asked for a machine's retirement, that machine's data counts as given up for the rest of the run, since nobody witnesses when the request arrives.
- The model does not judge a cancellation across a `rollback --to last-good` or a crew's revert that has not been reported. The ledger can then go further back than the cluster had.
- Containers and Kubernetes are labels and a withdrawal that succeeds. `files`, `volumes`, `resources` and the like travel, and nothing acts on them.

## A second reading of the excuses
A reader who had written none of the rules found eight excuses too wide. They are not yet narrowed. With 1 narrowed, part of 2 dropped, and 3, 6 and 8 undone, the 1,393 seeds that it played all passed, so each should first get a saved case that needs it.

1. `unsynced`: any fault in a replica's first minute, even a pause, excuses a later loss.
2. `nobodyKnows`: `next.Found` passes stale data even if the ground had heard, and any restore excuses.
3. `displaced` admits earlier versions until the new generation settles.
4. Restarts: an enlist from the ground exempts its machine for ever, any adopt ends the check of holds, and one machine's fault excuses all.
5. Addresses: any past removal, job or need of the other app excuses for ever.
6. `portsTaken` counts every machine that the other app ever used.
7. The model's `choiceUnheard` accepts any ending, even a removal.
8. Always-open links draw no change of plan at all. A plan that omits such a link's only contact is never replaced, which may be a bug.
