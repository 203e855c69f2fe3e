# `wait` exited 0 for a deploy that was taken back before it ran

**Found by** a tester, as a lead. A deploy that was cancelled, rolled back or removed before it began was reported as done, so a pipeline went on although the cluster ran the release before. If its successor had failed, `wait` exited 4 until the rollback settled, and 0 from then on.

**Cause.** A superseded generation took the verdict of whatever the cluster showed at that moment.

**Fix.** For a superseded deploy the client reads the history since. It fails if a rollback, a cancellation or a removal succeeded there, and neither this deploy nor a later one may have run. A deploy that gave way to one that ran still counts as done.

**Cost.** A read of the history, only for a superseded deploy. 7496711 exited 0 here.

**Test.** `TestAWaitFailsForADeployThatWasTakenBackBeforeItRan`.

The tester of that fix found the same for a removal that a rollback had withdrawn, which now fails too. A removal or a rollback that gave way to a deploy still counts as done.
