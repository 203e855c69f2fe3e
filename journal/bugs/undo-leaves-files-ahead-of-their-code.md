# An undo took code further back than its Files

**Found by** a tester of the core, on real processes and with no fault. A commit had waited behind a failed migration, and the undo of a later one ran the first code on that commit's Files.

**Cause.** Each app chose its target alone. The code passed over a generation that could never have begun, and the Files had no reason to.

**Fix.** Users are undone first. What they use then passes over each commit that they have gone back past, if that never ran. At first it passed over those that had run too, and the fix's tester showed that this took a second user back by two commits. The cluster now keeps such Files from the older code.

**Cost.** None.

**Tests.** `TestAnUndoTakesFilesAsFarBackAsTheirCode`.
