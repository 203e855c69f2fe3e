# Code and Files match by a stamp

## The problem
The cluster inferred which Files suit which code, from `Past`, `Excludes`, `Suits`, `Lacks` and groups. Each fix added a case, and five known issues were left (rows 18, 19, 20, 101 and 128). Where it could not tell, it started the code on whatever it had. The ground knows the answer when it saves a generation.

## What a stamp is
| Option | Weighed |
|---|---|
| Both carry the number of the last change that had both, and the cluster compares them | The design's. But every version that runs at the upgrade has no number, and no message rewrites a generation that has begun. So the old inference would stay for every pair with one old side |
| The code names its Files' releases | A cluster gives a privileged app only Files whose signed spec it has, and a name has none |
| **The ground keeps that number (`Step.Commits`). The later of two generations lists the other app's earlier ones that are not its own** | A new stamp also speaks for versions that 3.1 began. No stamp ever changes, and none needs a level |

The stamp is in the spec, as `Lacks` is, so it stays with a version that the cluster returns to by itself. Only where the later of the two was saved by 3.1 does the cluster go by groups, in 40 lines of `app/previous.go`. The ground works out an unstamped step's commit from the history. `TestAHistoryWithNoStampsLeadsToTheSameOnes` compares that with stamps that were made at the time.

A stamp goes on from the last one of the same commit, so a save reads only the steps since then.

## Decisions
- **Files that are deployed behind an unreported commit are for its code.** Giving them to whatever runs was the old rule, and hands the new format to old code. If the commit fails, nothing has tried them, so they stay stuck rather than open a wave. Status asks for a second deploy.
- **Files that are rolled back alone go to later code too.** Otherwise the rollback would succeed and change nothing. With `--to last-good` the ground cannot name their commit, so the code keeps its own. Seed 83500045 was such a rollback: the Files waited for ever for a user that kept the ones it had.
- **Files that follow code which is known to have failed belong to both commits,** since they may be its mend.
- **Earlier code is refused unless its Files are held,** in place of making waiting Files required.

**Cost.** The rules did not shrink: about 270 lines went and 580 came, of which 130 serve what 3.1 saved. Code that runs apart from its Files is down after a loss of all disks, until someone rolls the Files back or deploys others. The ground could send the right release unasked, but the site would lack its signed spec, and the quota does not count it.

## Wrong guesses
- That a release which had only ever failed could join the present commit. The drawn test started such code on a later commit's Files, in about 1 of 100 histories.
- That `--abandon` should join the commit that runs. A seed then started new code on the model from before a commit that had run meanwhile.
- That a version with no stamp could go by its generation. `--to last-good` gives it a new one, which no stamp had covered, so it passed for new Files.
- That two unstamped versions need only the Files' own group. Once the drawn test began with unstamped generations, 1 of 300 histories returned old code to Files that had followed a later commit.

## The test
`TestDrawnCommitsStartCodeOnlyOnItsOwnFiles` joins a real ledger to a real controller. It draws commits, single deploys, reverts, rollbacks, undos, cancellations, hotfixes, partial and unreported deliveries, and wipes. It reads no stamp. With the rule taken out, 31 of its 60 histories fail.

The simulator's checker no longer excuses another commit's model after a loss.
