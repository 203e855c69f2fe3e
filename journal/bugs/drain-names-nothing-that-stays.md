# A drain answered "done" while an instance stayed

**Found** by the fourth tester of the operator's work (find 6), on real processes. `machines drain --wait` exited 0 and named nothing, if the crew had enlisted the machine meanwhile, or if it ran a stateful replica.

**Cause.** A machine that was no longer drained counted as having nothing left to move. Stateful replicas are meant to stay, and were in no list.

**Fix.** A drain or a retirement that an enlisting has overtaken fails, and says so. A drain names the stateful replicas in a note, and still succeeds, since scripts that follow the manual of 7496711 rely on that.

**Cost.** One more field in an answer, and `note` in the API. A ground on 7496711 drops it.

**Tests.** `TestADrainSaysThatItsMachineWasEnlisted`, `TestADrainNamesTheStatefulReplicasThatStay`.

## A stateful scheduled job was not named

**Found by** the tester of that fix (find 6), on real processes. The note went by instances, and such a job has only a home. It now goes by that too, at no cost. **Test.** `TestADrainNamesAStatefulScheduledJobThatStays`.
