# Two runs of a scheduled job could overlap

**Showed** to the tester of the core, on real processes. An agent was killed during a run that outlasted its `timeout`. The leader gave the run up, and started the next on another machine.

**Cause.** The leader counted on the timeout, which only the agent kept. It also left out `stop.grace`.

**Fix.** A scheduled run's shim keeps the timeout too, and notes it in the outcome. The leader also waits for the grace period.

**Cost.** After a machine goes silent, the next run waits longer by `stop.grace` and 10 s. Time in which the machine was frozen counts against a scheduled run. A run that loses both its agent and its shim goes on until the agent is back (`TestKnownBugARunThatLosesItsAgentAndItsShimHasNoTimeout`).

**Tests.** `TestAScheduledRunEndsAtItsTimeoutWithNoAgent`, `TestARunOnASilentMachineIsGivenItsGracePeriodToo`.
