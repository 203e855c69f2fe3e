# A success in the backup opened a wave

**Showed** to a tester of restores. The canary had since died or been rolled back, and the release went on to the last wave.

**Cause.** `resultOf` took the stored outcome for the latest word.

**Fix.** It counts only once the cluster has reported again, and has shown no later generation that the ledger lacks.

**Cost.** After a vouching, a wave waits for one more report of each canary.

**Test.** `TestASuccessFromBeforeARestoreOpensNoWaveUntilItIsBorneOut`.
