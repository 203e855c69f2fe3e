# A drain was called done while a hook or a job ran

**Showed** to the tester of the core, on real processes.

**Cause.** The answer waited only for instances.

**Fix.** It also waits for each hook or run that is open on the machine, or claimed for it, a stateful app's too.

**Cost.** The answer comes later. After 15 minutes it names what still runs, as it does for an instance. A stateful app stays on a drained machine, so its later hooks and runs still start there.

**Test.** `TestDrainIsAnsweredOnlyOnceAHookOrARunHasEnded`.
