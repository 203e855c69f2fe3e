# An app stayed reverted if the ground heard of that only after the mending commit

**Found by** a reading of the manual's limits, and then shown on real processes. A group failed out of contact, and the next commit mended it. The blameless app stayed reverted, and the mended one waited for it, until someone applied again.

**Cause.** Only `apply` sent a reverted app again, by what the ground had heard when the files were compared.

**Fix.** The ledger saves the reverted deploy again as soon as it has both the report and the change, whichever comes last. The generation joins that change, is audited under its author, and keeps its waves.

**Cost.** The app goes on one round trip after the report. A generation can appear that no command printed.

**Test.** `TestARevertThatIsHeardOfAfterItsMendIsSentAgain`, `TestARevertThatIsHeardOfWhileItsMendUploadsIsSentAgain`.
