# `apply` lost track of a file in a subdirectory, and passed over a link in silence

**Showed** to the tester of the ground's fixes, who found that 8ccb4c5 had brought the first in, and to the second tester of the clients.
- `apply -f prod/web/app.yaml` moved the app into a set of its own, so that `apply --prune -f prod` no longer pruned it.
- App files under a linked subdirectory were not deployed, and nothing said so.

**Cause.** One file's place was taken to be its own folder. The walk enters no link.

**Fix.** One file stays in the set that applied it from that very path. A linked directory is named as passed over, unless it is an artifact.

**Tests.** `TestOneFileOfASubdirectoryStaysInItsDirectorysSet`, `TestALinkedSubdirectoryIsNamed`.

**What that left,** found by the tester of the agent's fixes. One file that gained a cluster still left a set that was named, or whose directory it was reached in through a link. Nothing tells such a file from another directory's, so no further guess was added: one file that would take its app from another set is refused without `--set`. A directory, or a named set, still takes it, as moving a file needs, and says so. `TestOneFileLeavesItsSetOnlyForOneThatIsNamed`.

**Checked** by a second reader. That test fails without the refusal, and without the notice.
