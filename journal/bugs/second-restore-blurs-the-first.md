# A second restore blurred what the first had lost

**Found by** a tester of the ground, as a lead from reading. Tests of the ledger then showed the first two rows, and the others are from the code. None was run on real processes.

| If the ground was restored again before the cluster reported | Cause |
|---|---|
| A rollback could pass a generation that the first restore had lost | Its mark was the last generation before the latest restore, which lies above that one. A return to an earlier guess lost that guess's mark too |
| The cluster could report a remembered generation as its newest lost one, which hid the true one | An intent named one stretch of lost numbers, and the second restore stretched it over what was saved in between |
| A staged removal that the second restore lost could be withdrawn, although it had come due | That stretch kept the time at which the first had ended |
| After `--abandon`, the first stretch was no longer named | One stretch cannot be waived in part, so it was replaced |

**Fix.** An intent names a stretch for each loss, with its own end and its own waiver, until the cluster is past it. A rollback's mark is the generation that it chose, or that one's own mark.

**Cost.** One byte more in an intent after a loss, and a further stretch for each further loss. The field's form changed; 7496711 does not read it.

**Tests.** `TestASecondRestoreKeepsARollbacksMark`, `TestEachRestoreHasItsOwnStretchOfLostGenerations`.
