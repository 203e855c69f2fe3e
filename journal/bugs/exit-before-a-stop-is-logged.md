# An exit on a drained machine was not in the logbook

**Found by** the fault run's `crashes`, with seed 5281. The logbook was called complete, with neither the exit nor a gap.

**Cause.** An agent reports an instance as gone when its command ends, and notes the exit once all its processes have. On a drained machine, the controller answers that report with a stop. If the stop came between the two, the agent took the exit for one that it had asked for. Release 3.0 has the same rule.

**Fix.** An exit counts as asked for only if the stop came before the command's end.

**Cost.** None.

**Test.** `TestAnExitIsInTheLogbookUnlessItsStopCameFirst`.
