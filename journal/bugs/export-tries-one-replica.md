# An export tried one replica

**Showed** in the fault run, seed 308544: `export` exited 1 with "the replica group lost track of the request" when the replica that it had chosen froze.

**Cause.** The client found a working replica with a small request, and then took that one's answer to the export as final.

**Fix.** It goes on to the next replica, as an upload does. An export is safe to repeat. So a file that arrives cut short or damaged, which reading showed to fail the command still, is begun again too.

**Cost.** The file starts from its first byte. If no replica gives it whole, the command tries for 30 s before it fails and calls the export off. A failed replica may call it off after the next has begun, and the links then send the releases as well.

**Tests.** `TestAnExportPassesOverAReplicaThatFailsAfterItsProbe`, `TestAnExportBeginsAgainWhenItsReplicaFailsInMidFile`, `TestAnExportThatIsCutShortIsCalledOff`.
