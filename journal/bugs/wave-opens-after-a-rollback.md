# A wave opened for a release that had been taken back

**Showed as** `rolled-back-wave-stays-shut` and `rolled-back-canary-opens-no-wave`. Also, `--tolerate` counted a rolled-back canary as silent.

**Cause.** A wave opened on the canaries' outcomes alone, whatever had been saved since.

**Fix.** A queued step that a newer one withdraws is left out when its wave opens, and a cluster that has the newer intent keeps its gate shut. The keepers record that, or a lost log and a replay would open it. Revising the gate away instead made each deploy cost more as held ones piled up. A rollback, cancellation or removal on an earlier wave's cluster is recorded in `Waves.TakenBack`, which halts like a failure. A canary with a rollback waiting lists no ticket.

**Cost.** While waved deploys follow each other faster than a canary can report, later waves get none of them; the last one opens. An unraised ledger keeps the old rule, so its proposer first pauses those waves (`Precautions`), and the audit log shows that. A replica still on 7496711 does not.

**Tests.** `TestAnUnraisedGroundHoldsTheWavesBehindARollback`, `TestASupersededWaveNeverOpens`, `TestASupersededGateIsNotRevised`, `TestAGateStaysShutOnceANewerWaveWaits`, `TestAGateThatANewerGenerationShutStaysShutAfterALostLog`, `TestACanaryThatWasTakenBackOpensNoWave`, `TestACanaryThatIsBeingTakenBackListsNoTicket`.
