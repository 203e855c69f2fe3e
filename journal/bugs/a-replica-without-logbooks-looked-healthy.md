# A replica that could not open its logbooks looked healthy

**Found by** reading.

**Cause.** Only an open archive could say that it was behind.

**Fix.** A replica lacks the logbooks until its archive has opened. If that fails, `replicas`, `/healthz` and the alert `replica-down` say so, and what to do.

**Cost.** A balancer that follows `/healthz` passes that replica over.

**Test.** `TestAReplicaThatCannotOpenItsLogbooksIsNotHealthy`.
