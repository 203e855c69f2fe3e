# Going back ended on the wrong release in the last of the short histories

**Found by** [the search](../the-short-histories.md), and by the testers of its first fixes. None needs a fault.

| What happened | Cause | Fix |
|---|---|---|
| A rollback behind an unreported `--to last-good` passed over a deploy that the cluster had skipped | Whether that deploy is undone depends on what was good, and the cluster could choose only what it had run | The ground names it as a target that counts if a later deploy was good |
| `rollback --change` of a failed commit passed over the skipped one before it | The user's deploy lacked a need that only the same undoing would bring back | Such a need counts |
| `queue cancel` started a release again that had been reverted, without its group | The ground had not heard of the revert | The cluster fails that cancellation, and changes nothing |
| It left an app running that had only been tried again with the cancelled one | A cancellation is for one app | It is refused, and names `rollback --change` |
| An undoing let the group before it off its probation | A probation was resumed only outside a group | A group that `Retries` resumes it, and falls back as one |
| A rollback failed once two undone releases had displaced the one to return to | A cluster remembered two | It remembers four more, until the ground has heard of them |
| A deploy that superseded a rollback reverted to an undone release, as after a hotfix | Both of those two were undone | The deploy names the good release. If that has served there, it is recorded as if the rollback had proven it |

**Cost.** Four fields. In a long silence, an app's record holds up to four more specs. The last fix needs the release to be on the cluster still, since a superseded rollback's bytes are not sent.

**Tests.** `TestHistoriesThatOnceWentBackWrongly`, and those beside it in `search_known_test.go`.
