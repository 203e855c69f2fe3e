# A rollback chose a generation that `needs` had kept from running

**Found by** the tester of the core, with no fault. The urgent rollback then waited for good, and the bad release stayed.

**Cause.** The ledger took a generation to have been in effect unless it was paused, queued or staged. It did not look at `needs`.

**Fix.** One is also passed over if a need is not known to be met, and either nothing on its way could meet it or the cluster has reported it superseded.

**Cost.** Two more reads of the ledger for each such generation that a rollback looks at.

**Test.** `TestARollbackPassesOverAGenerationThatItsNeedsKeptFromRunning`.

**The fix's tester broke it twice.** A need that was staged for later counted as on its way. And after a crew's revert, a need that had long been met counted as unmet, so a rollback went back two releases. The ledger now looks at the other app's whole past, as the forecast of `--to last-good` does (`TestARollbackPassesOverAGenerationWhoseNeedIsStagedForLater`, `TestANeedStaysMetOnceTheCrewHasRevertedToWhatMetIt`).
