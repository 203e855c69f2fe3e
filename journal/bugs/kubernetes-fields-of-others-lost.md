# A change that did not fit took what others had set

**Found** by the tester of the clients (finds 3 and 5). Growing an autoscaled StatefulSet's claims left it one replica, and with `whenScaled: Delete` one claim. After a failed handover, the corrected deploy stripped a Deployment of its replicas, variables and node selector.

**Cause.** A replacement was made from the manifest alone. And to drop defaults that did not fit, the runtime first took ownership of the whole spec. That dropped everyone's fields if the apply then worked, and at the next one if it did not.

**Fix.** The replicas are noted in the inventory before the deletion, and given to the replacement under another manager's name. The tester of the runtimes (find 6) showed that a pruned workload needs them too, so they stay until the version is proven. Defaults are dropped by one write to only those keys of the spec that the refusal names. It never touches the pods' template of an object that has just been handed over.

**Cost.** One more read for each workload that is made without `replicas`. In a later generation, a template that does not fit still loses what others put in it, as a replacement does: nothing tells that from a default.

**Tests.** `TestWhatIsDeletedAndWhatIsSpared`: `scaled`, `retried`. `TestWhatUndoingAFailureLeaves`: `rescaled`.

**Since then,** [the runtime has been rewritten](../kubernetes-plan.md), which says what became of all that is left open here.
