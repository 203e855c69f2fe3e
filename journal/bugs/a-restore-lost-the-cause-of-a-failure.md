# A restore lost the cause of a failure

**Found by** a tester of regions.

**Cause.** The cause travelled once, in an outcome that the lost ground had confirmed.

**Fix.** Once a cluster has heard of a vouching, the status of an app whose latest generation failed has the cause.

**Cost.** Its bytes in each such report, until the app's next generation. The failure's log, and the causes of earlier ones, are still gone.

**Test.** `TestARestoredGroundIsToldTheCauseOfAFailureAgain`.
