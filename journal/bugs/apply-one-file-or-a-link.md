# `apply` lost track of a file in a subdirectory, and passed over a link in silence

**Showed** to the tester of the ground's fixes, who found that 8ccb4c5 had brought the first in, and to the second tester of the clients.
- `apply -f prod/web/app.yaml` moved the app into a set of its own, so that `apply --prune -f prod` no longer pruned it.
- App files under a linked subdirectory were not deployed, and nothing said so.

**Cause.** One file's place was taken to be its own folder. The walk enters no link.

**Fix.** One file stays in the set that applied it from that very path. A linked directory is named as passed over, unless it is an artifact.

**Tests.** `TestOneFileOfASubdirectoryStaysInItsDirectorysSet`, `TestALinkedSubdirectoryIsNamed`.
