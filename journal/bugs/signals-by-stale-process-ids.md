# A signal could reach the next process with the same id

**Showed** as SIGKILLs of healthy nodes, tests and a compiler, on machines whose ids came round once a minute. No sender was ever traced, so a developer read every place that sends a signal.

**Cause.** Several sent to a number that they had learnt earlier. The lab and the tests killed children that had long been collected, or an id from a file, and the fault run killed any live process with the id of an old instance. The agent and the shim killed from a list of `/proc` that could be seconds old. An agent without root also took any process in a session with its dead instance's number for a stray.

**Fix.** `procs.Process.Signal` opens a pidfd, compares the start time, and signals through the pidfd. A group is signalled only just after a known member was seen in it. The lab signals a child only before it collects it, and any other number only if that is its descendant. Sessions count only for instances of release 1.0.

**Cost.** One more read of `/proc` for each signal.

**Test.** `TestNoSignalReachesTheNextProcessOfANumber`, `TestATreeHasNoChildOfAnEarlierProcessOfItsNumber`, `TestOnlyProcsSignalsAProcessByItsNumber`.
