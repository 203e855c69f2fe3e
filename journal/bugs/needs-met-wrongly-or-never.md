# A need that was met wrongly, or could never be

**Showed as** an app with `needs: {db: 2}` that began once a failed generation 2 of `db` had been rolled back, and as two apps that needed each other's new generations and waited for ever.

**Cause.** A need was compared with the number of the last proven generation, and a rollback has a higher number than what it undoes. Nothing looked for a circle.

**Fix.** A rollback's intent names the deploy that it returns to, the cluster's record keeps that, and `message.Meets` compares with it. A deploy that closes a circle on one of its clusters is refused.

**Cost.** A need that names a rollback's own number is met only while that rollback, or a later deploy, is the last good one. Controllers on 7496711, and ones that have lost their log since the rollback, still go by its number.

**Tests.** `TestARollbackDoesNotMeetANeedForWhatItUndid`, `TestAppsMayNotWaitForEachOther`.

**Both costs were wrong answers, and are mended.** The origins are now in the keepers' value, and in the ground's answer to an emptied cluster. That also deleted `recallOrigin`, which had patched one way of losing them. The last 16 rollbacks that were good are remembered, so a need for one is met by any later return to the same deploy (`TestANeedForARollbackIsStillMetAfterASecondReturnToTheSameDeploy`, `TestARollbackThatOnlyTheGroundRemembersMeetsNoNeedForWhatItUndid`).

A need for a rollback that never ran on the cluster is still met only by a later deploy. The ground counts on that when it decides that a generation cannot have begun.
