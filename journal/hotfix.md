# An urgent change on what the cluster has

**Problem.** Urgent pairs were late for earlier versions' bytes, hardly ever for their own. `--release running` passed those bytes, but dropped the upgrade, and went by a report that could be six hours old.

## Who chooses the release
| Option | What happens when the cluster has moved on unheard |
|---|---|
| The ground names the reported release, as `--release running` does | The cluster goes back to older code |
| The same, with a guard that skips it | It is safe, and the change waits for the whole upgrade. Upgrades and hotfixes often share a window, so this is common |
| **The cluster puts the settings on whatever it runs** | Nothing special |

Only the last was built. The first generation is a step with no release, like `--to last-good`, so the planner and the quota needed nothing new. Its origin on the cluster is the deploy whose release it took, so it meets no need for the upgrade.
The ground rebuilds its spec, with the same `spec.App.Onto`, for a rollback to it and for a cluster that has lost every disk.

A fix of code cannot be resolved so, since it has one base. It carries the list of releases that it may replace. The base could be guessed from content, but a small change to a Go program renews nearly every chunk.
So it was first the oldest release that a target reports, which I thought erred only towards not applying. `--built-on` overrides it.

The old release's hook runs again. Running none would break a hook that renders settings, and a deploy of settings alone runs it too.

## Two generations or none
Each is drafted and saved in turn, so the second is judged with the first in place, and the leader takes the writes back on a refusal. A dry run does the same on a scratch copy of its snapshot.
Drafting both purely was considered: every rule that reads a generation, a step or the quota would have had to know of unsaved ones. Copying the ledger on the leader would cost a turn of the loop at 200,000 pairs.

## What the lab found
- **My scorer flattered and then punished.** A hotfix is a newer generation, so it ended the pairs of the upgrades that it passed, although it lacks their code. It no longer does. The first repair forgot a fix's own success.
- **A fix took an app back.** The simulated operator had given the upgrade itself as an earlier "fix", and the next fix was allowed to replace earlier fixes. A release that a newer step shares is now never replaceable.
- **A refusal for waves was useless.** A canary that lacked the app could not try the hotfix, so I refused it. Four of the first 100 seeds met that. The canary's second generation now speaks for it.
- **With both generations urgent, the planner skipped the fix,** as it skips any step that a later one of the same priority replaces. Two pairs of 677 waited 12 and 19 hours for it.
- **A fix with a routine second generation can be worse than no hotfix.** Where the cluster had moved on, the change travelled as routine. The second now inherits the urgency once the ground has heard of that. Before it has heard, nothing tells it.
- **A hotfix took two whole releases of quota** behind more than ten generations. The first generation's draft holds the second's release, to measure it, and the bound on a pair dropped that, since no step named it yet. A fresh draw of `day-small` was refused.

## What a tester found
- **The upgrade was reported just before the fix was submitted.** It was then the oldest running release, and the fix took it back. Content now has a say: an earlier release that the fix is nearer to is its base. So is one that is as near, if no upgrade is on its way and the fix saves no bytes.
- **A return to a fix ran the file's command on the old files.** Only the cluster had merged the two specs. The ground knows a fix's base, so it now stores the merged spec.
- **A rollback dropped a hotfix of settings that had run,** since a step with no release could be no target. It now returns to the release under it, with its settings.

## What it gains
[The figures](earlier-figures.md#hotfixes) are from draws 3001 to 3040. Here they are as ratios to commit 25c844c on the same draws, with the goal in brackets:

| Shape | Urgent p99 | Urgent mean | Mean of all, with no hotfix |
|---|--:|--:|--:|
| `day-small` | 0.04 (0.05) | 0.45 (0.2) | 1.02 (0.97) |
| `ack-loss` | 0.68 (0.1) | 0.37 (0.15) | 1.03 (0.98) |
| `storm` | 0.50 (0.5) | 0.47 (0.4) | 0.96 (0.97) |
| `rush` | 0.93 (0.5) | 0.68 (0.25) | 1.01 (1.0) |

The goals came from a model that gave each urgent change to a twin of its app. In 20 other draws of `day-small`, the pairs that stayed late waited behind a required generation, had too many bytes of their own, or had an intent that missed the trunk's window. A twin has no required generation before it.
The ratios are for an urgent second generation. With a routine one, `day-small` has 0.60 and 0.62. The misses of the other shapes were not traced, and `deep-ops` was not measured.

Three of the 160 draws with an urgent second broke my rule that a hotfix brings no older code. In each, a rollback's hotfix came just before. In the one whose log I read, it gave way to the next hotfix after 11 ms, so that nothing recorded it. The rule now allows the release before for that.

## Choosing it once
`rollout.hotfix: running` has the ground add the hotfix. The proposer prepares the submission as it was given, and again with a hotfix if the file asks for one. So every rule about hotfixes applies unchanged, and a refusal of the second attempt leaves the first.

| It is added | Verdict |
|---|---|
| Whenever the forecast offers one | The forecast needs a booking before the save, and knows no weather. A release that should just fit, and does not, is the tail |
| To every urgent rollback and change of settings | It costs a second generation, and a second run of the hook, where no bytes are missing |
| While any target has yet to report the release | Chosen |

A deploy counts as a change of settings if its release is the one that some target was sent last. [Asking for contact time](asking-for-time.md#what-it-gains) has the figures.

A tester found that `rollback --to` then first started a release that it had gone back past, since a hotfix passes over only the latest deploy. Such a rollback now gets none unless it asks.
