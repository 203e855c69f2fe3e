# A mended install kept its mistyped Secret for a claim that nothing had used

**Showed** to a tester of the runtimes, with no fault. An earlier fix caused it.

**Cause.** Any claim counted as data.

**Fix.** The inventory lists the claims that an unfinished install made and gave to no pod. They do not count. Any other claim does, as does one from an earlier release.

**Cost.** None.

**Test.** `TestWhatJobsAndAppsHaveWritten/mended`.
