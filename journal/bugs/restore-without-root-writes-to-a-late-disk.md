# Without root, a restore went on writing to a disk that was mounted below its data

**Found by** a developer, by reading.

**Cause.** Such an agent cannot give a command mounts of its own, and Landlock's rights pass to all that is mounted below a directory.

**Fix.** The runtime polls the mount table while a restore runs. It kills the command once a disk comes on, above or below the data, and the try fails.

**Still open.** The command can write in the moment before, or while no agent runs. A user namespace would close that, but was not tried: many machines refuse one, and it takes away the app's capabilities.

**Test.** `TestWithoutMountsOfItsOwnARestoreIsKilledWhenADiskIsMountedBelowItsData`.
