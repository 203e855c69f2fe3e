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
- **Partial plans on links that never close.** A plan that missed a link's only contact could never be replaced. For a while, those runs drew no changes of plan.

## What the rules excuse

- Availability, ports and drains are judged only on a cluster with no fault for 20 minutes, and not at all in a run that upgrades Lodestar.
- Nothing is judged of the way that a site takes after it is put back from images, only where it ends.
- An empty start needs no word if every disk was lost before the ground heard that the generation ran.
- Once the ground has asked for a machine's retirement, that machine's data counts as given up for the rest of the run, since nobody witnesses when the request arrives.
- Across a `rollback --to last-good` or a crew's revert that has not been reported, the model lets a cancellation go by the last report. The ledger can then go further back than the cluster had.
- Containers and Kubernetes are labels and a withdrawal that succeeds. `files`, `volumes`, `resources` and the like travel, and nothing acts on them.

## A second reading of the excuses

A reader who had written none of the rules found eight excuses too wide. Each is now narrowed. `TestAnExcuseCoversOnlyWhatThePromisesAllow` has, for 1 to 6, a log that the excuse must cover and one just beyond it. The old rules pass every one of the latter.

| | It excused | It now excuses | That uncovered |
|---|---|---|---|
| 1 | A loss after any fault in a replica's first minute | A directory that the simulator saw never reach the disk, on a machine that went down | Nothing |
| 2 | Any start on stale data after a loss of disks, and anything after a restore | Data of which the ground had not heard, or heard only between its backup and its restore. And the crew's retirement of which it had not heard | **Starts on stale data**, below |
| 3 | An earlier version, until the new generation settles | Until 15 s after that is first shown, or on a machine that stood still | Nothing |
| 4 | Restarts, for ever after an enlist or an adopt, and on all machines after a fault of one | Around the time that the cluster's answer gives, and on the machine that had the fault | One sound run, below |
| 5 | No address, for ever after the other app's removal, job or need | While such a generation may be in force | Nothing |
| 6 | A lack of replicas, for every machine that the other app ever used | For those where it has the port now | Nothing |
| 7 | In the model, any ending of a cancellation across an unreported choice | An ending that is right for the cluster as it was last reported | **A wrong cancellation**, below |
| 8 | No change of plan was drawn on links that never close | They are drawn | Nothing. In 111 runs the last plan but one omitted a link's only contact, and all were replaced. Why such runs once failed was not traced |

### Stale data

Excuse 2 did hide it, in five of the first 2,000 odd seeds. A replica moves while its machine is off, so nobody tags the data that it left as stale. The cluster then loses the new home's disk and its memory. The old machine returns as the only claimant, and the replica runs on old data with no alert.

- **The crew retired the machine, and the ground had not heard** (900002417). No node that is left can know. That is now a limit in `promises.md`.
- **The ground had asked for the retirement, and had no answer** (900001845). Its declaration voids the request, and so puts the machine back in service.
- **The ground had heard of everything** (423). The machine had been enlisted again while it was still off, and reports say nothing of homes.

Repeating unanswered retirements in the declaration would mend only the second, and would retire a machine by a request that the cluster may have refused. The root is that the ground never learnt which machines have data that was left and not yet tagged.

Reports now name those, as `Vacated`: every machine that is no home, and is unheard or still has a replica's tag. That needs no memory of former homes. The declaration brings them back, with each home whose retirement is unanswered, and a lone claimant among them waits for `data adopt` or `data discard`. Another option was to doubt any claimant that the last report did not list as a home. It needs no new field in reports, but would stop every replica that was placed or moved since that report.

The cost is a needless wait if a replica moved onto a machine that was away at the last report, and the keepers were then lost while it did not run. The first version also waited for a replica that only the last good version had, for which no doubt is listed, so a deploy with fewer replicas stood still with no note (9100759). Only a listed replica waits now. All three seeds are saved. For a short while the checker left this finding out, so that CI stayed green; that is gone.

### The cancellation

`deploy 1, runs, deploy 2, deploy 3, runs, rollback, rollback --to last-good, deploy 4, cancel` started version 1, where the cluster would have run 2 or 3. It came in 2 of 40,000 histories. The ledger counted the rollback as undone by the last-good, and version 3 as still undone by the rollback. [Two earlier tries](going-back.md) had picked one of the two versions, and each broke other histories. Now the cluster chooses, since only it knows. 60,000 histories agree.

### What else the sweeps showed

- **Too narrow, once** (930002117). A paused machine returned, so another's instance was stopped as one too many. The first machine's instance died in that instant, and the stopped one began again. `wasSpare` allows that, if more were serving than the spec asks.
- **A bug that no excuse hid** (900001711). After a loss, an app stays down behind two removals in waves, and status names no remedy. The wait was right, since the first removal may have begun. The note that says so needed a floor which showed that the app had run, and the ground had made its offer before that report arrived. The note no longer asks for it.
- **Seed 731401363** was the checker's fault. The simulated crew retires dead machines after an override, even a refused one, and the log had no word of that. Those retirements are now logged like any command. That let a ninth excuse go: one override, at any time, had switched off `checkCrewsWord` for the whole run.

Over 4,000 odd seeds were played as the rules took shape. The last 2,000 were fresh, and had all of them but `wasSpare`: only 930002117 failed, and none showed the known bug. CI's 500 pass.
