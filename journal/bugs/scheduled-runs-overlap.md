# Two runs of a scheduled job could overlap

**Showed** to the tester of the core, on real processes. An agent was killed during a run that outlasted its `timeout`. The leader gave the run up, and started the next on another machine.

**Cause.** The leader counted on the timeout, which only the agent kept. It also left out `stop.grace`.

**Fix.** A scheduled run's shim keeps the timeout too, and notes it in the outcome. The leader also waits for the grace period.

**Cost.** After a machine goes silent, the next run waits longer by `stop.grace` and 10 s. Time in which the machine was frozen counts against a scheduled run. A run that loses both its agent and its shim goes on until the agent is back (`TestKnownBugARunThatLosesItsAgentAndItsShimHasNoTimeout`).

**Tests.** `TestAScheduledRunEndsAtItsTimeoutWithNoAgent`, `TestARunOnASilentMachineIsGivenItsGracePeriodToo`.

**Why that is still open.** With both gone, only the kernel is left to end the run. These ways were weighed, and none was built:
- A signal at the parent's death, or an alarm, reaches only the first process. A script's children run on.
- A pipe that signals a process group as it closes misses daemons and containers, and leaves the app a strange descriptor.
- A PID namespace with the shim as its first process ends everything. It needs root, hides the machine's processes from jobs that see them today, and kills with no grace whenever a shim dies, where the agent now stops the run in good order.
- A leader that waited for the machine would let one dead machine stop a schedule until it is retired.

**Closed by letting the job choose.** `onSilence: wait` is the last of those ways. It is not the default: for a backup, one dead machine that stops every run, out of contact, is worse than an overlap that needs two processes killed. The default's limit is in the manual. The expected failure tested the runtime alone, which still cannot end such a run. It now checks only that the next agent does, and `TestAJobMayChooseToWaitForTheMachineOfASilentRun` checks that nothing overlaps.
