# A staged purge that was superseded still deleted

**Showed as** `withdrawn-purge-keeps-the-data` and `postponed-purge-keeps-the-data`.

**Cause.** A cluster goes on with older generations while a newer one waits, and a purge that is due goes first. Nothing told it that the purge had been replaced before its time.

**Fix.** Saving a generation pauses the staged removals that it supersedes (`Step.Withdraws`), and they cannot be resumed. The ground then keeps the app's fetched files too. A pause was chosen over a new field because clusters on 7496711 obey it. An unraised ledger cannot change its rules, so its proposer refuses the newer generation until the purge is paused by hand.

**Cost.** A purge and a later reinstall cannot be staged together. A withdrawal that reaches the cluster after the purge's time is too late, and the command says that it races.

**Tests.** `TestARemovalThatIsSupersededBeforeItsTimeNeverBegins`, `TestAWithdrawnPurgeKeepsFetchedFiles`, `TestAPurgeIsWithdrawnAlthoughItsResumptionWasLost`, `TestAnUnraisedLedgersProposerRefusesWhatItWouldGetWrong`.
