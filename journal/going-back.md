# Going back, and not going on

Five cases needed no fault. In each, a command did what its rule said, and not what its name did.

| Seen | The rule now | What else was weighed |
|---|---|---|
| `queue cancel` installed a release that the cluster had skipped | A step that was reported superseded left nothing to return to. One whose outcome was lost counts only if the cluster reports its release | Always leaving the choice to the cluster fails if the cancelled deploy has succeeded meanwhile. `rollback` keeps its promise of what was *intended*. Below level 3 the proposer refuses |
| `--to last-good`, or a rollback of a setting, left the bad release running | A warning names each cluster where it stays | A refusal would break scripts that use it when they cannot tell what has arrived |
| A commit that changed one variable sent a failed canary everywhere | `apply` refuses that app without `--again`, and `deploy` warns. A setting that failed counts like a release | Refusing wherever a release has failed would block the fix for clusters that are being sent it already. So only a cluster that was spared counts |
| `fetch` from nine clusters blamed one | The limit of eight in the fleet is gone | It guarded the ground's disk, which keeps four files for each cluster anyway |
| `apply` saved half of a circle of `needs` | The ground drafts the whole comparison together. The command's own weaker check is deleted | One command that saves several apps. It was not needed for this, and two applies can still race |

## The naive model
In 20,000 histories it disagrees in two ways. A second staged removal withdraws the first, which the model overlooked.
And a cancellation across an unreported `--to last-good` takes that to have undone every unreported step before it, though one may have succeeded first.
We tried sparing an earlier rollback: about sixty histories or more then disagreed. Sparing it only where it left the reported good release made five new ones, for one mended. Both were taken out.
The ground cannot know, and it errs towards the older release, which is where the operator was heading.

## The testers' leads
| Lead | Found |
|---|---|
| After a restore, `--tolerate` ends a lost pause | True. A later halt revised a wave that was open already, above any lost revision. It is now left alone. `rollout waive` had the same fault, and now pauses where it is unsure |
| A clock centuries ahead overflows a file's timer | True of any alarm, which could then never be brought forward. Mended in `loop.Alarm` |
| `AlsoUndoes` has no bound | True. It keeps the latest 256 |
| `promote` does not mention `resume` | It does, by reading |
