# An app that became stateful again went back to stale data

**Seen.** Two testers found it independently, in plain use on real processes. An app had been stateful, or had failed an attempt at it. It then moved and worked on elsewhere. The next stateful deploy started it on the machine that it had left.

**Cause.** Only a purge cleared an app's homes, and nothing moved them while the app was not stateful.

**Fix.** While neither the last good version nor the target is stateful, a home that the app has left passes to a machine that runs it. If none is spare, a home whose data is still its replica's stays, and the list ends before one whose data is stale. Such data is set aside before a replica starts there.

Clearing the homes was rejected. Replicas that had never moved could have swapped numbers, and one whose machine was down would not have waited for it.

A tester of the fix found two faults in it. A failed deploy that was not stateful moved a removed app's home, so homes now follow only the last good version and proven instances. And an app that ran at a higher replica's home left it when it became stateful with fewer. That home now passes to a lower replica, as the stateful version begins.

**Cost.** One record for each move of an app that was once stateful. A job has no instances, so its home [follows its runs](job-returns-to-stale-data.md).

**Tests.** `cluster/rehome_test.go`.
