# An export tried one replica

**Showed** in the fault run, seed 308544: `export` exited 1 with "the replica group lost track of the request" when the replica that it had chosen froze.

**Cause.** The client found a working replica with a small request, and then took that one's answer to the export as final.

**Fix.** It goes on to the next replica, as an upload does. An export is safe to repeat.

**Cost.** None. A replica that dies in the middle of the file still fails the command, which then calls the export off.

**Test.** `TestAnExportPassesOverAReplicaThatFailsAfterItsProbe`.
