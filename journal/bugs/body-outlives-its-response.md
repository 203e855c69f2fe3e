# An upload that was left behind used its request's response

**Showed as** a data race that stopped a ground replica in `TestABrokenUploadGoesOnWhereItWas`.

**Cause.** Since uploads are let go from a disk that hangs, their work runs beside the handler, which also returns when the client goes away. Each read of a body sets a deadline through the response. By then that was finished, or pooled and another request's.

**Fix.** The body lets go of the response as the handler returns, under a lock. A review found the same race over the hash of a manifest, which is now taken by whoever reads the body's end.

**Tests.** `TestWorkThatIsLeftBehindWithABodyLeavesTheResponseAlone`, `TestAManifestIsNotedByWhoeverReadsItToItsEnd`.
