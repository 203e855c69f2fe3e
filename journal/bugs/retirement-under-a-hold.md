# A retirement did too little while an app was held

**Seen.** A tester found both in plain use on real processes.

- Under `onFailure: hold`, `machines retire --wait` said "done" and the instance ran on there.
- While the crew held a rollout, a retired machine's stateful replica was stopped and not replaced. A long hook had the same effect.

**Cause.** A retirement was answered as soon as it was recorded. And only a rollout that was going on gave homes.

**Fix.** A retirement is answered as a drain is: once the instances have left a machine in reach, or with the names of those that stay. Healing with the last good release gives homes too.

A held failure's instance is still not moved, since that would start old code anew. Stopping it could take down the app's only replica.

A tester of the fix found two more. A machine whose agent was restarting counted as empty, so its drain was done at once. The answer now waits out a reboot, and a drain then says that the machine is out of reach. And a drain that arrived after the crew's retirement undid it, which left a stateful replica down. Only `enlist` does now.

Another tester retired seven of eight machines and switched them off, which stopped every deploy. A retired keeper was kept for five minutes, as a silent one is. It is now replaced or dropped at once, and the answer waits for that. A drained machine is still a keeper.

A tester of that fix retired a machine just after two other keepers had died. The smaller roster still named those, so it had no write quorum, and proposing it stopped the cluster. A roster is now proposed only if it has one. The same tester then retired it before the deaths were noticed, so the remaining keepers are first asked whether they answer. That holds up other records for at most 1.5 s, and only if one is silent.

**Cost.** The answer waits for the move, 15 minutes at most.

**Later.** An `enlist` that a later `drain` overtook was thought to leave a retired machine retired. That did not reproduce: `Duty.Overtaken` had already mended it, and `site/desk_test.go` tries every order. A held failure's instance now leaves a retired machine unless it is the last.

**Tests.** `cluster/duties_test.go`.
