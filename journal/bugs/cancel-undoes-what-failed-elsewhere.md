# `queue cancel` also undid the generation before, if that had failed on another cluster

**Found by** a tester of the core, with no fault. Generation 2 failed on one cluster and was under way on another. Cancelling generation 3 there went back to 1: an old job ran again, or old code started on migrated data.

**Cause.** A cancellation chose as a rollback does, and that passes over a release which has failed anywhere and is not known to have succeeded here.

**Fix.** Where the cluster has reported that generation begun, a cancellation returns to it. With no such report it is refused, and names both choices. Going back might undo a success that is not yet reported, and keeping it would hurry out a release that has failed. A rollback chooses as before.

**Cost.** That refusal.

**Tests.** `TestACancellationSparesWhatHasBegunThoughItFailedElsewhere`, `TestNoCommandReturnsToAnUntriedReleaseThatFailedElsewhere`.

## So it did if a second try of the running release had failed

**Found by** the same tester. A and B had succeeded, and B had been deployed again and failed once. Cancelling a staged C returned to A, though the cluster still ran B.

**Fix.** A cancellation never passes over the newest generation that ran. If a release that failed there is being tried again, it stays once it is reported begun. Until then the cluster keeps its last good release, which is that one if it has succeeded.

**Test.** `TestWhatARollbackOrACancellationReturnsTo`.

## Those fixes kept a release that the cluster was reverting

**Found by** the tester of the fixes. A revert is reported as a rollout with no outcome, so the cancellation took it for one that had begun well, and ran its hook again. After the crew's revert of a success it had always done so.

**Fix.** A generation counts as failed, for a rollback too, while its report names another release or the crew. Where only settings differ that is not enough, as the next tester showed, so the report now also says that it reverts. One from 7496711 does not.

**Test.** `TestWhatARollbackOrACancellationReturnsTo`.
