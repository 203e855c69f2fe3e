# A scheduled job ran beside its own live run

**Showed** to a tester of the core, on real processes, in three ways.

| History | Cause | Fix |
|---|---|---|
| The agent is down during a long run with `onSilence: wait`, and the crew reverts the job | The run was judged by the job in force, and not by the one that was claimed | The claim keeps its `Terms` |
| A machine reaches only the leader for a long time, and the leader dies as a run begins | The next leader counted the silence from when it had itself lost the machine | Silence counts from the start of the tenure at the earliest. A hook's does too |
| The only controller gets a new disk while the run's agent is down | The ground's floor does not say that a run was open | **Open** |

**Cost.** A change of leader begins a silent run's timeout again.

**Tests.** `TestASilentRunKeepsItsOwnTermsThroughTheCrewsRevert`, `TestANewLeaderCountsASilentRunsTimeoutFromNoEarlierThanItsOwnTenure`.
