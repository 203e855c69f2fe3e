# A moved ground lost its fetched files

**Showed** among the known issues, and then on real processes. Each `replicas replace` said "It has caught up" before the file was copied.

**Cause.** A replica's health, and so the command's wait and its check, counted only releases.

**Fix.** `Replica.Lacks` also names fetched files and the logbooks' pages that another replica has offered. Health, `/healthz` and the check before a replacement all read it. A replica whose archive cannot be opened now refuses parcels, which it used to leave unanswered.

**Cost.** A move takes as long as that copying.

**Test.** `TestANewReplicaIsHealthyOnlyOnceItHasTheFetchedFiles`, `TestARunningReplicaStaysUntilBothOthersSayThatTheyHaveItsReleases`.
