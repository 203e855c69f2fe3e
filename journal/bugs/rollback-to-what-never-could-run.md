# A rollback chose a generation that `needs` had kept from running

**Found by** the tester of the core, with no fault. The urgent rollback then waited for good, and the bad release stayed.

**Cause.** The ledger took a generation to have been in effect unless it was paused, queued or staged. It did not look at `needs`.

**Fix.** One is also passed over if a need is not known to be met, and either nothing on its way could meet it or the cluster has reported it superseded.

**Cost.** Two more reads of the ledger for each such generation that a rollback looks at.

**Test.** `TestARollbackPassesOverAGenerationThatItsNeedsKeptFromRunning`.
