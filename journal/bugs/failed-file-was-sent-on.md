# `apply` sent on a configuration file that had failed in staging

**Found by** a tester of pipelines, with no fault. The two directories differed in another file.

**Cause.** All of `files` counted as one setting, so any difference looked like a mend.

**Fix.** Each entry of a map or a section is compared by itself.

**Cost.** None.

**Test.** `TestADeploySaysThatItSpreadsAFailure`.
