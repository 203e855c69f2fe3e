# `data adopt` started nothing on data that had replaced half a restore

**Found by** a tester of the core, who emptied and refilled a mount point in one go. Status gave no cause.

**Cause.** Half a restore on a mount point cannot be set aside, so the agent waited to see the directory empty.

**Fix.** It notes which entries the command left, by inode and birth time. Once none of those is there, the files are a person's. Status says what the replica waits for. An agent that was down during the exchange still waits for an empty directory.

**Cost.** None.

**Tests.** `TestAdoptStartsOnDataThatHasReplacedHalfARestoreOnAMountPoint`.
