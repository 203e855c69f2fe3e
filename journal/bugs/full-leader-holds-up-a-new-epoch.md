# A controller whose disk filled as it began an epoch held up the other two

**Found by** drawn seed 93025915. **It is open, and no fix was tried.**

One controller was off, and another had just been emptied. The third was elected to begin a new epoch, and its disk filled within milliseconds, before that was committed. When the first returned, it waited for the full one. Nothing was committed for 31 minutes, until the disk had room, and then all went on. No data was lost and no answer was wrong.

**Cause,** from the log. A replica that has restarted waits for an answer from the full one, which cannot write. The seed passes on 65676c7. Its faults are set off by events, so that may be timing alone; the commit that changed it was not sought.

**Test.** `TestKnownBugAControllerThatRestartsWaitsForAFullLeaderOfANewEpoch`.
