# `apply` called a generation unchanged that read its file in the old way

**Found by** a reading of the journal. After an upgrade from 2.0, `$(PORT)` in `env` stayed as typed on old clusters, and was filled in on a new one, from one file.

**Cause.** `compare` left out `spec.Derived`.

**Fix.** Such a generation differs once its cluster is at level 3. A job with no schedule has had its run, and stays.

**Cost.** The first `apply` after the raise restarts those apps. Its dry run names them.

**Test.** `TestAFileDiffersFromAGenerationThatReadItInTheOldWay`.
