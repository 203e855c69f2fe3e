# `wait` never ended one step further behind a failure

**Found by** a tester of the clients, on real processes and with no fault.

**Cause.** A row was halted only by the failure of what it needed itself, on its own cluster, or of its own canary.

**Fix.** It is halted too if a need waits for a failed app, if its canary does, or if a partner's wave is halted. Status reads every silent canary for that, once for each question, so it also sees a freeze on any of them.

Such a row can now be noticed before the failure itself, so `wait --change` names what has failed in any case, and reads the other apps' rows again (`TestALaterCommitSharesTheFateOfTheGroupThatItJoins`).

**Cost.** Those rows raise `rollout-halted`.

**Tests.** `TestAllThatWaitsBehindAFailedMigrationIsHalted`, `TestAMendKeepsItsPlaceOnAWaveThatItsPartnerHasOpened`.
