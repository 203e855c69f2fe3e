# `remove --dry-run` left out what pruning could not delete

**Showed** to a developer who read the code.

**Cause.** It went by the manifests alone.

**Fix.** It repeats what the cluster reports as still to prune.

**Cost.** One more field in the API. The cluster names only the first few, and none while its note says something more urgent.

**Test.** `TestARemovalsDryRunNamesWhatPruningCouldNotDelete`.
