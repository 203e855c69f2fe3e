# Holds and retirements were forgotten with the last keeper's disk

**Seen.** The manual admitted it: once every keeper was emptied, a held rollout began and retired machines got work.

**Cause.** The ground's answer had floors for apps, and nothing of what people had asked of the cluster.

**Fix.** It also has the holds and the drained and retired machines of the last report. They take revision 0, so any node that remembers the controls outranks them.

On more than six machines that undid the fix: one that is no keeper remembered controls of any age, and lifted the hold. Now every node in reach hears of each change. Each epoch has revisions of its own, and a new leader gives the ground's copy one, so a machine that returns later undoes nothing.

A machine that was away for a change, and was back before the ground's answer, still outranked it. A review of the keepers found that. Reports now give the epoch and revision of the controls, and the answer repeats them, so the later copy counts wherever it lies. At a tie a node's own copy does, which is fuller. An override takes the ground's copy too, if that has come. Only a report that a replica on 7496711 stored has no revision, and is treated as before.

**Cost.** A write on every machine for each hold, drain or retirement. Four new fields in the answer and one in the report, which 7496711 skips. What the crew changed after the last report is lost if no machine remembers it, and a hold that they lifted since comes back, for them to lift again.

**Tests.** `TestGroundsAnswerBringsBackTheCrewsControlsOnlyIfAllForgot`, `cluster/old_controls_test.go`, `TestAnEpochRepeatsTheCrewsControls`.

The epoch was at first the upper half of the revision, which overflowed once the ground had been vouched for. It now has a field of its own (`TestALaterEpochsControlsCountHoweverLargeItsNumber`).
