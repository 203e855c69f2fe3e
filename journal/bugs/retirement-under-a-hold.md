# A retirement did too little while an app was held

**Seen.** A tester found both in plain use on real processes.

- Under `onFailure: hold`, `machines retire --wait` said "done" and the instance ran on there.
- While the crew held a rollout, a retired machine's stateful replica was stopped and not replaced. A long hook had the same effect.

**Cause.** A retirement was answered as soon as it was recorded. And only a rollout that was going on gave homes.

**Fix.** A retirement is answered as a drain is: once the instances have left a machine in reach, or with the names of those that stay. Healing with the last good release gives homes too.

A held failure's instance is still not moved, since that would start old code anew. Stopping it could take down the app's only replica.

**Cost.** The answer for a machine in reach waits for the move, 15 minutes at most.

**Tests.** `cluster/duties_test.go`.
