# A hotfix of settings ran with Files that its sender may not view

**Found by** a tester of the fixes. A team's version failed on probation while the link was down, and the team's `env` was put on an admin's version, which uses hidden Files.

**Cause.** `permitSettings` stopped at the reported good release, though a cluster goes back past one that is on probation.

**Fix.** It goes on to the last release that ran and is not on probation.

**Cost.** Such a hotfix is refused until the probation's end is reported.

**Tests.** `TestAFixOfSettingsNeedsAViewerOfWhatAProbationsFallbackReads`.
