# A deploy that lowered `replicas` waited for ever

**Found** by reading, while [letting a replica take a stopped one's machine](stopped-replicas-bar-their-machines.md). On three machines, replica 0's was retired, and a deploy went from three replicas to one.

**Cause.** The rollout needed replica 0 to prove the release. That needed the machine of replica 1 or 2, whose data a revert would need until the release was proven.

**Fix.** If no remaining replica can have a machine, the release is proven on the highest replica, under its own number and on its own data. A failure is reverted as usual. After a success, replica 0 takes that machine, and its data is set aside. Setting it aside first was rejected, since a revert would then have to bring it back.

A tester of the fix found that under `onFailure: hold`, a generation that began just as the lowering settled never got that machine. It was taken only while the app was at rest, and is now whenever it runs the last good version.

**Cost.** The data that is set aside has been used by the new release. A generation with a hook, or a job with no schedule, fails instead, and says what to do. At first a hook ran on the stand-in, and a tester found that replica 0 then started on data that it had never prepared.

**Tests.** `cluster/standin_test.go`.
