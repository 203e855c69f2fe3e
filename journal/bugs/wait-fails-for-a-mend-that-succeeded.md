# `wait --change` fails for a mend that has succeeded

**Found** by a tester of commits. A commit mends a group's failure that the ground has not heard of. All of its apps run, yet `wait --change` exits with 4. So it does on 3.0.

**Cause.** `joined`, in `status/group.go`, lists the partner's failed generation among the change's, although the change has since sent that app again. `WaitChange` judges both.

**Fix.** [A change is fixed when it is saved](../a-change-is-fixed.md), and a wait passes over an earlier generation that had failed first.

**Tests.** `TestAChangeJoinsNoGenerationThatHadFailedFirst`, `TestDrawnCommitsDoTheSameHoweverLateTheirReportsAre`.
