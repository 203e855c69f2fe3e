# An undo took code further back than its Files

**Found by** a tester of the core, on real processes and with no fault. A commit had waited behind a failed migration, and the undo of a later one ran the first code on that commit's Files.

**Cause.** Each app chose its target alone. The code passed over a generation that could never have begun, and the Files had no reason to.

**Fix.** Users are undone first. What they use then passes over each commit that they have gone back past.

**Cost.** None.

**Tests.** `TestAnUndoTakesFilesAsFarBackAsTheirCode`.
