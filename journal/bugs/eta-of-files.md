# The eta of Files left out their users' rollouts

**Showed** in the known issues of 3.0.

**Cause.** Files have no instances, so no trial was counted.

**Fix.** It adds the longest rollout of the apps that run with them.

**Cost.** None. At first it left out a user that had a generation of its own to come.

**Test.** `TestTheETAOfFilesCountsTheirUsersRollouts`, `TestTheETAOfFilesCountsAUserThatHasAGenerationToCome`.
