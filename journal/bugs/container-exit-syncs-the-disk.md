# A container's exit synced the whole disk

**Showed as** container tests that hung past a SIGKILL while other programs wrote to the disk.

**Cause.** Unmounting an overlay syncs the file system under its upper layer, and the container's last process does the unmounting.

**Fix.** The overlay is mounted `volatile`, which Linux has had since 5.10, the oldest that Lodestar supports.

**Cost.** `fsync` on a file in the container's own root does nothing. That layer is deleted with the instance. Nothing kept rested on the sync: the data directory and volumes are bind mounts, a seeded volume is synced by itself, and an unpacked image is checked against its seal before each start.

**Test.** `TestAContainersExitNeedNotSyncTheDisk`.

**The same at a start.** Seeding a stateful container's volume synced the whole file system, and with 3 GB of other programs' writes waiting, the tests of volumes gave up after a minute in eight runs of eight. The seed's own files and directories are now synced one by one, which is slower for a seed of very many files on an idle disk.

Writing its test showed that the volume's new name was never synced. After a loss of power, what the app had synced there could have been left under the draft's name, and the volume seeded again. Its directory is now synced too. `TestASeededVolumeIsSyncedFileByFileBeforeItIsUsed` covers both.
