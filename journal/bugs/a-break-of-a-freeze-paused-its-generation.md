# A break of a freeze, just after a restore, paused its generation

**Showed** in three of 2,000 drawn seeds, and then on real processes.

**Cause.** The cluster may have a pause that the ledger has lost. The order's new revision would end that, so it was sent as a pause. A waiver was too.

**Fix.** Both are refused until the cluster has reported, or the generation has been resumed, which replaces any such pause.

**Cost.** Out of contact, those orders take a `rollout resume` first.

**Test.** `TestAnOrderToBeginAfterARestoreIsRefusedOrPausesNothing`, and the saved seeds 77000261, 77000365 and 77000825.
