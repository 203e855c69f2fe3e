# A hotfix let a team's code load another team's dump

**Showed** to a tester of roles, with no fault. A team that was refused `restore` dropped the key, and sent its code with `--hotfix`. A new replica ran that code on the dump.

**Cause.** The proposer checked the submitted spec. A hotfix keeps the `restore` and the `uses` of the release under it.

**Fix.** `permitSpec` checks the spec that each step will run, as the step is saved. A hotfix of settings is checked against every release since the reported good one, since the cluster chooses among those.

**Cost.** A team that may not view the box cannot send a hotfix of such an app. It can still deploy one that reads nothing.

**Test.** `TestNoWayRoundGivesCodeTheFilesOfAHiddenApp`.
