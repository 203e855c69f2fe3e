# A restored ground raised no alert for the files that it had lost

**Found by** a tester of outboxes. Files that came home after the backup were gone, and only `outbox` hinted at it, for the boxes that the backup knew.

**Cause.** Only the cluster knew that they had come, and it kept no word of a crate that it had deleted.

**Fix.** Each controller keeps the label of the last crate that it has deleted from each box. A leader that hears a restored ground lists those on its waybill, and raises `data-lost` for each that the ledger lacks. It deletes no crate whose receipt is in doubt.

The alert is missed if a new leader takes office before the answer, and has by then deleted a crate that came home after the restore.

**Cost.** One small write for each crate, and nine bytes for each box on the first waybill of each leader after a restore.

**Tests.** `TestALossIsToldOnlyIfARestoredGroundLacksACrateThatTheSiteHasDeleted`.
