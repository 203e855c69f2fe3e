# A data disk that outlived its system disk was taken for empty

**Showed** to the tester of operators' work. A machine was installed afresh, and an app's own disk was mounted again. A replica then started on another's data, or on data that had been purged.

**Cause.** The data's age and replica were noted only on the system disk. Data with no tag counted as none.

**Fix.** The data's directory holds a copy of its tags in an extended attribute. An agent that finds no tag takes them from there, at its start and before an app's first start. A copy is believed only in its own cluster and on its own directory, and not where this machine has purged the app since. So a backup that is put back with its attributes is not purged. Setting aside all untagged data was rejected: that is also what an administrator puts there for a new install.

The fix's tester broke it: data that was moved away for a purge, and put back after it, was deleted by the next deploy. The purge had been noted only where it found a copy. It always is now.

**Cost.** An attribute on each data directory, and one link for each purged app. An app's first start on a machine reads all tags. A disk that was mounted under a running app is as before, until its agent next starts.

**Left.** So is a file system without such attributes, as NFS 3 (`TestKnownBugDataOnADiskWithoutAttributesLosesItsTagsWithTheSystemDisk`). There the copy could only be a file among the app's, and programs such as `initdb` refuse a directory that has one. Without a copy, old data cannot be told from what an administrator has put there.

**Tests.** `TestDataBringsItsTagsBackToItsOwnClusterOnly`, `TestAStartAsksAgainOnceItFindsDataThatNobodyKnewOf`.
