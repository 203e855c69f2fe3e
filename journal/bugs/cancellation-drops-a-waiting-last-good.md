# A cancellation drops a `--to last-good` that has yet to begin

**Found by** seed 73401743, and also on 04c390cd.

Generation 9 was in its hook, and 10, a `rollback --to last-good`, waited for that to end. A deploy followed, and was cancelled. The cancellation took the place of 10, and the cluster went on to start 9's release, which had never been good.

A fault run (seed 498673) found the same on real processes, where the `last-good` had run but was not yet reported, and a plain rollback followed the deploy. With the fix, that history ends on the good release.

**Cause.** The ground cannot know whether 9 became good before 10 arrived, so it leaves the choice to the cluster. Such a choice is "what you ran before these generations, good or not". No intent could say "your last good release, but not these".

**Fix.** The choice now names the newest such rollback that it passes (`GoodBelow`). Below that generation, the cluster takes only a release that is good. The saved seed fails without it.

| Also weighed | Why not |
|---|---|
| The cluster looks for a waiting `last-good` | Notices go newest first, so the cancellation often arrives alone |
| The ground lists 9 as undone | If 9 had become good, the cancellation goes back past the release that runs |
| Refuse the cancellation | It is exact, but takes away a command that is right in most such histories |
