# Lists that were cut to a length forgot what was still owed

**Found by** a sweep of the bounds on stored state, and shown in tests only. Of 70 apps that lost data, six had no alert, and the site's own loss of history went first. A wiped site was told of only 32 successes, and so judged the others again. A lifted hold could return after 64 others, and a vacated machine was forgotten after 100 retirements. A removal's dry run missed what ran before 1,000 deploys to other clusters.

**Cause.** Each list kept its newest entries, in the hope that the oldest were finished.

**Fix.** Beyond its latest 64 losses, a site keeps the last of each kind for each app. Successes and lifted holds have one entry for each app, and retirements one for each machine, so none needs a bound. The dry run reads the cluster's own steps. A test in `rules` lists every remaining cut in the ledger and the keepers' value.

**Cost.** After a wide loss, a site's value stays larger, and its reports for a day. A keeper on 4.0 still keeps 64 losses.

**Test.** `TestNoAppsLossGivesWayToThoseOfOthers`, `TestAReceiptNamesEveryForgottenSuccess`, `TestAReceiptNamesAReturnedHoldHoweverManyWereLiftedSince`, `TestAnEpochNamesARetiredMachineHoweverManyRetirementsFollow`, `TestARemovalsDryRunLooksPastAnyNumberOfOtherClustersDeploys`, `TestNoListOfStoredStateIsCutWithoutAReason`.
