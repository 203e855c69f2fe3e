# After a removal, an app returned to stale data

**Found by** the tester of the core, as a lead, and then shown by a test. An app that was not stateful had moved, was removed, and was deployed again. It started on the machine that it had left first. So did a scheduled job, not stateful, that took a service's place.

**Cause.** With no instances, all machines with data ranked alike.

**First fix, undone.** The record listed the machines that a removal or a job had taken the app from, and placement preferred them even to a fetch. A tester found four faults in that, two of them in the mends of the first two:

- The preference drew an instance away from the machine on which its hook had just run.
- A dead machine's last word counted as an instance.
- Once the preference ended with the hook's claim, the instance could go to another machine that had fetched too.
- A removal during an agent's restart kept an earlier removal's list.

**Fix.** Each agent notes for itself when a version that was proven there leaves: the last generation that wanted it, and whether that generation moved it off, or a later one found it stopped or running. So no leader guesses for a machine that is away, and nothing is lost with the log. The note only breaks ties between empty slots that have data, and ranks below a fetch. A job's last success counts in the same order, and no longer draws an app that has since run elsewhere as a service.

A machine that fetched, froze and returned could already win the tie against the one that had run the hook meanwhile. The hook's machine now wins it.

A tester of this fix found that stale data with a note always beat the latest on a machine that ran 7496711. Notes now count only while no such machine in reach has data, and data with no note ranks alike with the last machine that the app was moved off. At first that machine's note counted as none, and the next tester showed that older data then beat a machine that was drained with nowhere to go. The first tester also found a tie after a drain during a restart, so an instance that is restarted is not noted as running to the end.

**Limits.** An app that is not stateful waits for no machine, so one that is deployed while its latest data is out of reach starts elsewhere. Two machines rank alike if both missed the removal in the same state, or neither has a note, as when 7496711 stopped the app. If it stopped the app on the last machine only, which was then upgraded, one that a rollout had left earlier ranks first.

**Later.** The tie was reproduced: two machines that are cut off in turn both find the removal running, and the first one won. The note now also has the last greeting or order under which a leader left the version in place (`order.Moment`). The order alone was not enough, since a machine that returns and serves again is given none. An app that is redeployed as stateful now waits for the machine that it last ran on. One that is not stateful still waits for none, which is what that key means.

**Cost.** One small field in an agent's slot and its news, which 7496711 skips.

**Tests.** `cluster/latest_data_test.go`. `TestARedeployStartsWhereItsHookRanThoughItsFormerMachineReturns` and `TestADeadMachineIsNotWhereAJobLastRan` are from the first attempt.
