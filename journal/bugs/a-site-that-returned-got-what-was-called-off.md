# A site that was added again got what had been called off

**Showed** to a tester of the fix that shelves a retired site. A purge that was paused meanwhile deleted its data.

**Cause.** No order reaches a shelved site, and its steps came back as they were.

**Fix.** A purge comes back paused. So does a generation that was paused or taken back on another of its clusters.

**Cost.** Those take a `rollout resume`.

**Test.** `TestWhatWasCalledOffDuringARetirementComesBackPaused`.
