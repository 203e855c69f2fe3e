# A missing replica hid that an app kept older files

**Found by** drawn seed 41900787. An app rightly kept its own commit's Files after a rollback. Its status did not say so, since one replica had no machine.

**Cause.** The note on files was given only if there was no other.

**Fix.** It now follows the note that explains the missing replicas. It is still left out while they have no explanation, since the ground would take it for their cause.

**Cost.** None.

**Tests.** `TestAUserThatLacksAReplicaStillSaysWhichFilesItKeeps`, and the saved case 41900787.
