# Without root, a restore went on writing to a disk that was mounted below its data

**Found by** a developer, by reading.

**Cause.** Such an agent cannot give a command mounts of its own, and Landlock's rights pass to all that is mounted below a directory.

**Fix.** The restore's shim polls the mount table, whether or not an agent runs. It kills the command once a disk comes on, above or below the data, and the try fails.

**Still open.** The command can write in the moment before. A shim of 3.0 does not watch. A user namespace would close that, but was not tried: many machines refuse one, and it takes away the app's capabilities.

**Tests.** `TestWithoutMountsOfItsOwnARestoreIsKilledWhenADiskIsMountedBelowItsData`, `TestWithNoAgentARestoreIsKilledWhenADiskIsMountedBelowItsData` and `TestKnownBugARestoreStaysOffADiskThatItsShimHasYetToNotice`.

**In 4.0** the restore's shim starts in a user namespace with private mounts, where the machine allows one. Landlock forbids the command to do that itself. The agent cannot write the shim's maps, since it is not dumpable, so the shim keeps `CAP_SYS_ADMIN` in there, writes its own, and drops that before the command. `TestWithoutRootARestoreNeverSeesALateDisk` shows it.
