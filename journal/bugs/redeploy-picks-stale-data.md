# After a removal, an app can return to stale data

**Found by** the tester of the core, as a lead, and then shown by a test. An app that was not stateful had moved, was removed, and was deployed again. It started on the machine that it had left first. So did a scheduled job, not stateful, that took a service's place.

**Cause.** With no instances, all machines with data rank alike.

**Open.** A fix was landed, and undone. The record listed the machines that a removal or a job had taken the app from, and placement preferred them. A tester found four faults in that, two of them in the mends of the first two:

- The preference drew an instance away from the machine on which its hook had just run.
- A dead machine's last word counted as an instance.
- Once the preference ended with the hook's claim, the instance could go to another machine that had fetched too.
- A removal during an agent's restart kept an earlier removal's list.

A migration that is parted from its instance is worse than the bug. A sound fix must first record the hook's machine, to which only a fetch ties the instance now.

**Tests.** `TestKnownBugARedeployAfterARemovalMayPickStaleData` shows it. `TestARedeployStartsWhereItsHookRanThoughItsFormerMachineReturns` and `TestADeadMachineIsNotWhereAJobLastRan` guard a later attempt.
