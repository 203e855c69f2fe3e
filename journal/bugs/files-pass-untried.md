# Corrupt Files passed, and opened the next wave

**Found by** a tester of what runs and when, with no fault. Their only user had a failure that was left in place, or they had been removed and were deployed again.

**Cause.** Such a user was not in the jury, and an empty jury passed. After a removal there was no fallback, so a failing user did not count. Nor did one that the ground had tied to the Files, not knowing that it had passed already.

**Fix.** Files wait for a user that cannot try them. After a removal they note each user's last release, which serves as the fallback. A tie to code that has passed is dropped as they begin.

**Cost.** New Files wait until such a user is mended or rolled back.

**Tests.** `TestFilesWaitForAUserWhoseFailureIsLeftInPlace`, `TestFilesThatFollowARemovalAreJudgedAndTheirUsersGoBack`, `TestFilesThatJoinACommitTooLateAreJudgedByItsCode`.
