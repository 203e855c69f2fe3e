# After a restore, an old directory dropped the machines that were added since

**Found by** reading [the first fix](a-backups-count-dropped-a-machine.md).

**Cause.** `fleet apply` was taken as the admin's word on each count of machines, though it showed no change.

**Fix.** That apply sends no count, unless it lowers one. The ground sends each by itself once the cluster has reported no more.

**Cost.** A higher count in that apply waits for a report. A cluster that loses its record before then has the count of its `node.yaml` for one round trip. It needs level 3.

**Test.** `TestADirectoryAsOldAsTheBackupDropsNoMachine`.
