# `..` in an app file led out of a link, not out of its directory

**Showed** to the tester of clients and connectors. With `current -> v2/deploy` and `artifact: ../build`, `deploy -f current/app.yaml` shipped the `build` beside the link, and exited 0. Secrets, `files` and a fleet's `contacts` took the same route.

**Cause.** `filepath.Join` takes `current/..` away as text.

**Fix.** `spec.Beside` resolves the file's directory first. It keeps the path as typed where that leads to the same place, since `apply` tells shipped files from app files by their paths.

The tester of this fix found that `apply` then took an app file in such an artifact for one of its own. It now tries both forms of a path (`TestLinksHideNeitherAShippedFileNorAStrayOne`). The next tester found four older layouts like it, with links in the artifact's name or the working directory's, so both sides are now resolved (`TestAShippedFileIsPassedOverHoweverItsArtifactIsNamed`).

**Cost.** A file that relied on the link's parent must name it; the changelog has the step. Paths in `node.yaml` still go by text, because an upgrade must not move a running node's data.

**Test.** `TestAnAppFileInALinkedDirectoryNamesItsOwnParentsFiles`.
