# Mending one file took all the others from a running instance

**Found by** reading, and shown by two testers.

**How it showed.** A hook had a damaged release, or damaged Files, mended. The instance that served lost its working directory or its mount, and stayed healthy.

**Cause.** The whole directory was replaced.

**Fix.** `files.Merge` moves the new files into the directories that are there, through descriptors, so it follows no link.

**Cost.** None.

**Test.** `TestMendingLeavesARunningInstanceItsDirectories`.
