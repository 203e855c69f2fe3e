# A sound rollout of Files was called stuck

**Showed** to a tester of the record, with a critical alert.

**Cause.** Any note on a rollout counted as a hindrance, and Files always note which user they wait for.

**Fix.** For that note, only the cluster's own word that they are stuck counts.

**Cost.** None.

**Test.** `TestFilesThatWaitForAUserAreStuckOnlyIfTheirClusterSaysSo`.
