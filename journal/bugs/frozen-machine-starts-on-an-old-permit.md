# A frozen machine started an older instance after the newer hook

**Showed** in the fault run, was kept as a limit, and was then shown on real processes with a freeze of 40 s.

**Cause.** The shim never looked at the age of its permit, and the controller waited only for the starts of machines in reach.

**Fix.** A permit lasts 30 s. The shim checks that just before its fork, by a clock that goes on through a suspend, and a late start is refused and asked for again. The controller waits that long for a silent machine too. Each late start in a row doubles the time, so that a machine which is always that slow is not starved.

**Cost.** A deploy or a rollback waits up to 30 s, only if a machine went silent during a start.

**What is left.** A freeze between that check and the command's first instruction, which for a container includes its runtime. A new leader does not know of a silent machine's permit.

**Tests.** `TestAMachineThatFreezesAfterItsPermitStartsNothingOlder`, `TestACommandIsNotStartedOnceItsPermitHasExpired` and `TestAMachineOnWhichEveryStartIsSlowStillStartsItsApp`.
