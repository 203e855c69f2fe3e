# After a restore, a rollback passed a lost generation that no report had shown

**Found by** the fixer of the restore bugs, for a rollback before the first report, and by a tester of the ledger, for a lost generation that a new deploy had replaced by then. The cluster went back two releases. The tester also showed that `--if-generation` did not count a lost generation that status showed.

**Cause.** The ground learnt of a lost generation only while it was the cluster's current one, or waited.

**First attempt.** Refusing a rollback until the first report failed drawn seed 61063071, rightly: nothing had been lost there, and the rollback was refused all the same.

**Fix.** The cluster remembers and reports the newest generation that it has had among the numbers that an intent names as possibly lost. The ground then refuses as before. A rollback that it chose earlier names the generation that it chose. If the cluster had a later one that is lost, it fails that rollback, says why, and keeps its good release. `--if-generation` compares with the newest generation that the ledger or a report has.

A later tester of the ground showed that a second cancellation or rollback returned to the first one's choice, and lost its mark. It now inherits it (`TestAReturnToAGuessIsAGuess`).

**What is left.** It needs a raised ground and an upgraded cluster, whose controllers have kept their log. `TestKnownBugAnUnraisedGroundRollsBackByItsBackup` shows the first. Such a ground has the same records whether or not a generation was lost, so it could only refuse, as in the first attempt. Nor can it leave the check to the cluster: that rests on two fields of each step since the restore, which a replica on 7496711 would drop from the records and from the intents that it sends. Read and not built: keeping them as remarks, which would protect only until such a replica next leads.

**Cost.** A few bytes in such a rollback, and in reports for each app that has had a lost generation.

**Tests.** `TestARollbackThatWasChosenWithoutALostGenerationFails`, `TestARollbackAcrossALossIsCheckedByTheClusterOrItsReport` and `TestIfGenerationCountsOneThatWasLost`.
