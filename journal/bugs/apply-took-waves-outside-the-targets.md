# `apply` dropped a file's wave that picked none of its targets

**Found by** a tester of pipelines, with no fault. The release started on every target at once, though `deploy` refuses that file.

**Cause.** `checkWaves` looked at the whole fleet.

**Fix.** A file's own waves must each pick one of its targets. Those of `--wave` serve every file, and need only pick a cluster.

**Cost.** Such a file is now refused.

**Test.** `TestApplyRefusesTargetsAndWavesThatPickNothing`.
