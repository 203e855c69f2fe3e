# Holds and retirements were forgotten with the last keeper's disk

**Seen.** The manual admitted it: once every keeper was emptied, a held rollout began and retired machines got work.

**Cause.** The ground's answer had floors for apps, and nothing of what people had asked of the cluster.

**Fix.** It also has the holds and the drained and retired machines of the last report. They take revision 0, so any node that remembers the controls outranks them.

On more than six machines that undid the fix: one that is no keeper remembered controls of any age, and lifted the hold. Now every node in reach hears of each change. Each epoch has revisions of its own, and a new leader gives the ground's copy one, so a machine that returns later undoes nothing.

**Open.** A machine that was away for a change, and is back before the ground's answer, still outranks it. The cure is a revision in the report and the answer, which changes what the ground's ledger keeps and was not tried. `TestAHoldOutlivesEveryKeeperThoughAMachineThatMissedItReturnsWithThem` is expected to fail.

**Cost.** A write on every machine for each hold, drain or retirement. Three new fields in the answer, which 7496711 skips. What the crew changed after the last report is still lost, and a hold that they lifted since comes back, for them to lift again.

**Tests.** `TestGroundsAnswerBringsBackTheCrewsControlsOnlyIfAllForgot`, `TestAHoldOutlivesEveryKeeperThoughAnotherMachineKnewOlderControls`, `TestAMachineThatReturnsWithOldControlsLiftsNoHold`, `TestAnEpochRepeatsTheCrewsControls`.

The epoch was at first the upper half of the revision, which overflowed once the ground had been vouched for. It now has a field of its own (`TestALaterEpochsControlsCountHoweverLargeItsNumber`).
