# The ground and the cluster counted the quota differently

**Found by** testers of the core and of deliveries.

**How it showed.** With no fault: a cluster held five releases under a quota for four. A rollback that added nothing was refused if the app had `needs`. `rollout pause` took the use past the quota. A purged app kept its share while another ran the same release.

**Cause.** The cluster kept the release before the last good one while a newer generation rolled out. The ground counted a copy for each waiting step, and not for each release. A report does not say whose a release is.

**Fix.** Both sides go by `message.BaseCopies`. The earlier release gives way once the crew can no longer revert to it and the app has four others. The ground counts distinct releases, nothing for a pause, and one for each of some Files that a user keeps. A release that only another app names is that app's alone.

**Cost.** A rollback by two releases during a slow rollout, with two more deploys behind it, needs a patch. The ground's rules change only from level 3.

**Test.** `TestAnAppKeepsNoMoreReleasesThanTheGroundCounts`, `TestWhatBringsNoNewReleaseFitsAFullQuota`, `TestAPauseTakesNoQuota`, `TestFilesThatAUserKeepsCountBesideTheNewerOnes`, `TestAnAppTakesNoQuotaForAReleaseThatOnlyItsTwinStillHas`.
