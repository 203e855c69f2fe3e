# Reading the progress of a hotfix deadlocked

**Showed** in drawn seed 5503, which never ended. It asked for the history of a hotfix with waves, which a canary had skipped.

**Cause.** `Progress` holds the memo's lock, and `resultFor` read the second generation through the memo.

**Fix.** It reads that from the key space.

**Cost.** One more decoding for each such cluster.

**Test.** `TestTheProgressOfASkippedHotfixCanBeRead`.
