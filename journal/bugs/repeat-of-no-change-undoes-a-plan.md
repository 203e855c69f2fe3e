# A repeated request that had changed nothing undid a newer plan

**Showed** to a tester of connectors.

**Cause.** An answer of no change was not kept under its request id.

**Fix.** It is, for every change of the fleet, in a form that each release's ledger stores alike. A refusal that is made outside the ledger is still not kept.

**Cost.** One write to the log for each such request. The repeat lacks the first answer's warnings once the fleet has changed.

**Test.** `TestARepeatOfAPlanThatChangedNothingUndoesNoLaterOne`.
