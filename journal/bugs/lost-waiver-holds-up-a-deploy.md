# After a restore, a deploy waited for a generation that had been waived

**Found by** the tester of operators' work, on real processes. A required generation waited under a hold, the ground was backed up, and a later one waived it. The ground was restored, and a deploy was saved before the first report. It waited without end, and no alert said so.

**Cause.** The restored ground had the deploy follow the required generation. The cluster had dropped that as superseded, so it could never settle.

**Fix.** A waiver in a generation that the ground has lost, and that waits on the cluster, counts for later intents too, as it would have in the ledger.

**Cost.** None. No format or message is new.

**Open.** A tester of the fix found that the deploy still waits if the lost waiver was a staged removal, which that deploy withdraws. The waiver is read from the waiting intents, and leaves with the removal. No fix was built: it needs a new field in the record, and a mistake there would pass a required generation. `TestKnownBugADeployThatWithdrawsALostWaiverWaitsForWhatThatWaived` shows it.

**Test.** `TestARequiredGenerationStaysWaivedThoughTheGroundHasLostTheWaiver`.
