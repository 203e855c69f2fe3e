# Chosen modes were taken for a umask's, and a umask's for chosen ones

**Found by** testers of files and of pipelines, with no fault. Closing one world-writable file was `unchanged`, 1777 was shipped as 1755, and a copy of a pulled checkout ran a job again.

**Cause.** `usualMode` cleared the write bits of each entry by itself. A copy wipes out the sign that tells a pull from a chmod.

**Fix.** Only a mode that a whole umask gives is changed, and a folder has one umask. In a copy, the times of git's own files tell what a pull wrote.

**Cost.** A checkout with such chosen modes is a new release once.

**Test.** `TestAModeThatNoUmaskOfTheCheckoutGivesIsKept`, `TestClosingOneFileOfAFolderIsAChange`, `TestACopyOfAPulledCheckoutIsTheSameRelease`.

Its test of a copied checkout failed once in CI, for a file that was touched just before `git status`. By reading, the index then had the same tick, and was taken for the earlier. A tie now counts either way.
