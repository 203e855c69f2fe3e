# A power cut just before a restore let the replica start empty

**Found by** seed 83500507: a machine with a slow disk lost its power as its first restore was to begin.

**Cause.** The agent stored the data's age, its replica and that a restore was due, all at once and in two stores. Only the age outlasted the cut. An empty directory with an age is one that the app has run on, which needs no restore.

**Fix.** That a restore is due is synced before the age is set. It costs one more sync for each restore.

**Tests.** `TestAPowerCutBetweenAnyTwoTagsSkipsNoRestore`, and the saved case.
