# A leader's slow clock expired a fetched file as it came

**Found by** drawn seed 93013325. The ground's leader had a clock that was 66 days slow when a file arrived. The fetch succeeded, and its download said that the file was gone.

**Cause.** The week for which a file is kept began at the leader's time, and the other replicas went by their own.

**Fix.** It begins at the latest of three times: the leader's, the request's, and that at which the machine took the file.

**Cost.** A fast clock at the request or on the cluster keeps a file for longer, until four more have come, or it is discarded or its app purged.

**Test.** `TestALeadersSlowClockDoesNotShortenAFilesWeek`.
