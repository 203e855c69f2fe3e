# The rollback of a removal left out a Job whose work the removal had deleted

**Found by** a tester of clients and connectors.

**How it showed.** A chart with no claim came back with an empty Secret.

**Cause.** The fix for kept passwords took any kept object for the Job's work.

**Fix.** Install Jobs are left out only if a claim was kept.

**Cost.** A chart with a claim, whose install-only Job also fills an object that the removal deletes, needs a deploy instead of the rollback.

**Test.** `TestWhatChartsDo`: `dataless`.
