# `apply` did not bring a release that a partial restore had left out

**Showed** in the manual's own limits, and then on real processes. The saved generation never ran.

**Cause.** The files matched the ledger, so nothing was uploaded.

**Fix.** A generation that waits for a release which no replica has is deployed again.

**Cost.** None.

**Test.** `TestApplySendsAgainWhatWaitsForALostRelease`.
