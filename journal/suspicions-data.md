# Suspicions about outboxes and restores

These were among the known issues, and did not reproduce.

- **Without root, a restore writes over a disk that is mounted meanwhile.** Such an agent confines each app with Landlock, which grants the directory that was there at the start, and not its path. The write is refused, and the restore fails. `TestWithoutMountsOfItsOwnARestoreCannotWriteToADiskThatIsMountedWhileItRuns` mounts a disk on the directory, and one above it. Only [its killing](bugs/restore-without-root-writes-to-a-late-disk.md) guards a machine with no Landlock whose `appUser` trusts every app, a disk that is mounted deeper, or a directory of `/tmp` that is bound there, which any app may write to.
- **A file that a `restore` command wrote stays in its folder if the app never runs.** The agent watches the boxes from the start of the command. `TestAFileThatARestoreWroteGoesHomeThoughItsAppNeverRuns` shows it.
- **A file stays in its folder if the power fails at the app's first start.** An agent that starts looks for the folders of every app that has a directory, whatever its own state says.
