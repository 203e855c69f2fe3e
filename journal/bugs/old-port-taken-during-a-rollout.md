# Another app took the port that a revert needed

**Seen.** A tester found it in plain use on real processes. A stateful app moved to a new port, and a proxy was deployed on its old one. The rollout failed, the last good release never came back, and the alert gave the port as the cause.

**Cause.** A machine's ports were only those of the versions that it had at that moment. And a failed generation's note gave way to whatever then kept a replica down.

**Fix.** Until a rollout has succeeded, its machines keep the last good version's port too, except from an app that already has it there. A later note on a failed generation also gives the first cause.

A tester of the fix found the same loss under `onFailure: hold`, where the crew reverts later. A held failure now keeps the port too, and `site revert` refuses if the earlier release could not start. The next tester found that it refused while the only machine that fitted was down, so one that is away or drained now counts, unless it is known not to fit, which a further tester found missing. It counts only [if the app does not work meanwhile](revert-stops-what-serves.md).

**Cost.** The other app gets those machines only after the rollout, or once a held failure has been replaced. If it is stateful and at home there, its generation fails and says why, as it does while the old instance runs. The port is not kept for a rollback or the crew's revert after that.

**Tests.** `cluster/port_test.go`.

The last tester found that a retired machine with the labels made `site revert` pass over the unheard one that fits. Retired machines no longer count (`TestARetiredMachinesLabelsRefuseNoRevert`).
