# A refusal was missing from the audit log

**Showed** once in the fault run's profile `clocks`, seed 532369: two replicas died between a request's token check and its refusal.

**Cause.** The refusal was answered whether or not its entry could be committed.

**Fix.** An error is held back until its entry is saved. If that fails, the answer is 503, and the client asks again.

**Cost.** A refusal takes one commit longer to arrive, and needs a majority. `/replica` and `/vouch` must work without one, so their refusals may still be only in the replica's own log.

**Test.** `TestARefusalThatCannotBeAuditedIsToBeAskedAgain`.
