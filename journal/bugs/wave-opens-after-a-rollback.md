# A wave opened for a release that had been taken back

**Showed as** `rolled-back-wave-stays-shut` and `rolled-back-canary-opens-no-wave`. Also, `--tolerate` counted a rolled-back canary as silent.

**Cause.** A wave opened on the canaries' outcomes alone, whatever had been saved since.

**Fix.** A queued step that a newer one withdraws is left out when its wave opens, and a cluster that has the newer intent keeps its gate shut. The keepers record that, or a lost log and a replay would open it. Revising the gate away instead made each deploy cost more as held ones piled up. A rollback, cancellation or removal on an earlier wave's cluster is recorded in `Waves.TakenBack`, which halts like a failure. A canary with a rollback waiting lists no ticket.

**Cost.** While waved deploys follow each other faster than a canary can report, later waves get none of them; the last one opens. An unraised ledger keeps the old rule, so its proposer first pauses those waves (`Precautions`), and the audit log shows that. A replica still on 7496711 does not.

**After a lost log.** Two things lived only in the log. One was a deploy staged behind a gate, which shuts it when its time comes, with no write. The keepers now list such generations, and one that the log has lost counts as having shut the gate. The other was whom a canary had told, so its ticket stood after a rollback. The keepers now hold its followers. After a lost log, such a wave waits for the ground's word, and the canary withdraws even a good ticket. Each staged deploy behind a gate costs one more record. A canary that loses every keeper too tells nobody, and only the ground stops its followers.

**Tests.** `cluster/replayed_gate_test.go`, `TestAnUnraisedGroundHoldsTheWavesBehindARollback`, `TestASupersededWaveNeverOpens`, `TestASupersededGateIsNotRevised`, `TestAGateStaysShutOnceANewerWaveWaits`, `TestACanaryThatWasTakenBackOpensNoWave`, `TestACanaryThatIsBeingTakenBackListsNoTicket`.
