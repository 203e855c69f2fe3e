# `apply --prune` removed an app whose file had moved into a chart, or become `.json`

**Showed** to the tester of clients and connectors. The command passed the file over with no word, and saved a removal.

**Cause.** The walk skipped charts and other endings and kept no note of them, and the check before a prune looked only at the file's former path.

**Fix.** Such app files are named, and a prune of their app is refused. They are still not deployed, since a directory that worked must not gain apps. The tester of the fix found that it missed a file that is a link, which is mended.

**Cost.** `apply` now opens the JSON files, and the charts' YAML, that lie outside the apps' artifacts.

**Test.** `TestAnAppIsNotPrunedWhileAFileThatIsPassedOverDescribesIt`.
