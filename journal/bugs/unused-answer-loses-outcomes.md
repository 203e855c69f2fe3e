# After one rebuilt record, each later outage made outcomes unknown

**Showed** in the fault run on seed 913577, and then to a tester. No disk was lost, yet `history` said of a deploy that never began that its outcome was lost.

**Cause.** After one floor, a report's `Remembers` is false for good. The ground then took each new epoch, and each answer that it had given, for a further loss, whether or not the cluster had used that answer.

**Fix.** A report has `Gaps`, a sum of the cluster's floors, its declaration and its last doubt. While that stays the same, nothing more has been forgotten. A site or a leader of 4.0 leaves it out, which gives the earlier, cautious result.

**Cost.** Twelve bytes in the reports of a cluster that has lost its record.

**Tests.** `TestAnAnswerThatAClusterHasNotUsedLosesNoOutcome` and `TestAReportsGapsChangeOnlyWhenMoreIsForgotten`.
