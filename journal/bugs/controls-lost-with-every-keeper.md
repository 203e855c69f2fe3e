# Holds and retirements were forgotten with the last keeper's disk

**Seen.** The manual admitted it: once every keeper was emptied, a held rollout began and retired machines got work.

**Cause.** The ground's answer had floors for apps, and nothing of what people had asked of the cluster.

**Fix.** It also has the holds and the drained and retired machines of the last report. They take revision 0, so any node that remembers the controls outranks them.

**Cost.** Three new fields in the answer, which 7496711 skips. What the crew changed after the last report is still lost, and a hold that they lifted since comes back, for them to lift again.

**Tests.** `TestGroundsAnswerBringsBackTheCrewsControlsOnlyIfAllForgot`, `TestAnEpochRepeatsTheCrewsControls`.
