# A cancellation ended the probation of a release with `onFailure: hold`

**Found by** a tester of gates, with no fault. The release became the last good one with no verdict.

**Cause.** Such a release stays `Good` when the next generation begins, so the return to it looked like one to a proven release.

**Fix.** A return to the deploy that is on probation serves it again, and keeps its fallback.

**Cost.** The probation starts afresh.

**Test.** `TestACancellationEndsNoProbation`.
