# After a restart of its agent, a touched file passed for a newer one

**Found by** a developer, as the rest of a fix.

**Cause.** A file's change time moves when a link to it goes, or its disk is copied. The agent remembered when it had first seen each file, but only in memory.

**Fix.** It stores those times, by name, size and modification time. A file that both came and was touched while no agent ran is still dated by the disk alone.

**Cost.** One small synced file for each change in a box.

**Tests.** `TestFilesAreOrderedByWhenTheyCameWhateverElseTouchesThem`.
