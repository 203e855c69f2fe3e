# A need that was met wrongly, or could never be

**Showed as** an app with `needs: {db: 2}` that began once a failed generation 2 of `db` had been rolled back, and as two apps that needed each other's new generations and waited for ever.

**Cause.** A need was compared with the number of the last proven generation, and a rollback has a higher number than what it undoes. Nothing looked for a circle.

**Fix.** A rollback's intent names the deploy that it returns to, the cluster's record keeps that, and `message.Meets` compares with it. A deploy that closes a circle on one of its clusters is refused.

**Cost.** A need that names a rollback's own number is met only while that rollback, or a later deploy, is the last good one. Controllers on 7496711, and ones that have lost their log since the rollback, still go by its number.

**Tests.** `TestARollbackDoesNotMeetANeedForWhatItUndid`, `TestAppsMayNotWaitForEachOther`.
