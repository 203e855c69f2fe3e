# A deployer read any release by naming it

**Showed as** `release-of-another-app-stays-unread`. Viewers see releases' ids. A deployer named another app's in a deploy of its own, and had the app print the files.

**Cause.** A deploy needed only that the ground had the release.

**Fix.** A release must belong to an app that the caller may deploy, or the caller must have sent its archive or manifest. Each replica remembers those in memory, and asks the other two. Otherwise the answer is `incomplete`, on which clients upload again. A trial does not open such a release either. A signed receipt in the submission was rejected, since scripts written for 7496711 would not send it.

**Cost.** An operator who may deploy only some apps must upload and deploy with one token, and upload again if that replica restarts in between. While a replica still runs 7496711 the check is open, since that one cannot say what it was sent.

**Test.** `TestNamingAnotherAppsReleaseIsNotEnoughToDeployIt`.
