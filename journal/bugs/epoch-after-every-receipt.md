# A cluster began a new epoch after every receipt

**How it showed.** In the fault run (profile `regrets`, seed 707776), a frozen leader thawed. Its cluster then began 28 epochs in 170 s, and history gave 42 generations the outcome `unknown`.

**Cause.** The thawed leader met its successor's notice, took it for a copy's, and raised the site's lift. That is harmless by itself. But stamps carry the group's term plus the lift, and the ground repeats a stamp's term in each receipt. The controller compared that with the bare term, so in every epoch its log seemed to have gone back.

**Fix.** The controller takes the lift off first. A receipt now begins an epoch only if it is above the cluster's own stamp.

**Cost.** None.

**Test.** `TestOnlyAReceiptAboveTheClustersOwnStampBeginsAnEpoch`.
