# The log stood in for a change of keepers

**Showed** to the tester of [an earlier fix](dropped-agents-returned-as-a-quorum.md), and was older than it. Five agents of six were back on 7496711, and the sixth restarted. For that moment the log was trusted, and the five were dropped on three disks of nine. They later returned as a quorum of the old roster, and a hook ran twice. The same shrinking left a cluster of old agents with three keepers, so that it could not leave 7496711 while a controller was down.

**Cause.** A change of roster began, and ended, on the log's word like any other record.

**Fix.** A roster that exists is changed only with a write quorum in reach, and the log ends neither of the change's two records.

**Cost.** No format or message is new. While too many keepers run 7496711 the roster stays as it is, so one that dies meanwhile is not replaced until enough have upgraded.

**Tests.** `TestNoHookRunsTwiceAfterTheOnlyNewerAgentHasRestarted` and `TestAgentsLeaveTheReleasedProgramWhileAControllerIsDown` failed before. `TestTheLogDoesNotFinishAChangeOfKeepers` is for a change that has begun.

**Checked** by a second reader. That last test fails if the log may end a change's record.
