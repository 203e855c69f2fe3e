# A cancellation started the deploy before it outside its window

**Found by** a tester of gates, with no fault. Two deploys waited for the window, and cancelling the second started the first at once.

**Cause.** A cancellation is sent as a rollback, and those wait for no window.

**Fix.** `Intent.Resumes` marks one whose deploy was still waiting. The cluster keeps it to the window unless that deploy has begun there.

**Cost.** A cluster that runs 3.0 skips the mark.

**Test.** `TestACancellationKeepsAWaitingDeployToItsWindow`.
