# `apply` saved part of a commit whose apps need each other's new generations

**Showed** to the tester of clients and connectors. The dry run passed. `apply` then saved one app, which waited for the other, and the ground refused that.

**Cause.** Each file was tried against the ledger as it was, where there was no circle yet.

**Fix.** `apply` looks for a circle among the generations that it is about to save, before it saves any. It costs nothing.

**Test.** `TestFilesThatNeedEachOthersNewGenerationsSaveNothing`.
