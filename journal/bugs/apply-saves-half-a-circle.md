# `apply` saved part of a commit whose apps need each other's new generations

**Showed** to the tester of clients and connectors. The dry run passed. `apply` then saved one app, which waited for the other, and the ground refused that.

**Cause.** Each file was tried against the ledger as it was, where there was no circle yet.

**Fix.** `apply` looks for a circle among the generations that it is about to save, before it saves any. It costs nothing.

**Still open.** A later tester closed a circle through a generation that was saved earlier and still waits. The command sees only its own files, so the ground refuses the last of them, with exit code 3 and the cause. Nothing wrong runs, and mending that file completes the commit. A fix would have the ground draft several apps' deploys together, and was not built. `TestKnownBugApplySavesPartOfACircleThatPassesThroughASavedGeneration` shows it.

**Test.** `TestFilesThatNeedEachOthersNewGenerationsSaveNothing`.
