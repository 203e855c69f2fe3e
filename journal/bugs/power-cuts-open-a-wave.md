# Power cuts opened a wave for a release that always crashes

**Showed** as a stated limit, and then on real processes. Every instance crashed after 85 minutes of a probation of 100. After five power cuts, the next wave had the release.

**Cause.** After four probations in all, a run of an hour is enough, so that a site which is off each night can pass. That pass counted as any other.

**Fix.** The record keeps such a probation's overtime, and the report marks the app `Brief`. The release is good there, but the site sends no ticket, and the ground counts the canary as unproven. The wave is halted, with an alert, until `rollout promote`.

**Cost.** A canary that is off each night needs a person for each release. No app is down.

**What is left.** A ground of 4.0 skips the mark. So does any ground, if the site begins another generation, or vets new Files, before it has reported the pass.

**Tests.** `TestEndlessPowerCutsPassAReleaseButOpenNoWave` and `TestACanaryThatPassedOnBriefRunsHaltsItsWave`.
