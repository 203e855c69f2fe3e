# Files stayed in a box for good, with no alert

**Found by** two testers, in three ways: the folder was a disk of its own, the app never closed a file, or the agent had lost its state after a job had ended.

**Cause.** Files were moved to a bin beside the folder, which fails across mounts, and that failure was only logged. An open file was no problem however long it waited. The agent knew of folders only from its state.

**Fix.** A file is hidden within its own folder. A failure to delete, and a file that is open for longer than `within`, raise `outbox-stuck`. An agent that starts looks for folders on its disk, and a restore's command opens its app's boxes.

**Cost.** Folders that are found so have the default terms until their app next starts.

**Tests.** `TestABoxOnADiskOfItsOwnIsEmptied`, `TestAFileThatCannotLeaveItsFolderIsAProblemUntilItHas`, `TestFilesStillGoAfterTheirMachineHasLostItsState`.
