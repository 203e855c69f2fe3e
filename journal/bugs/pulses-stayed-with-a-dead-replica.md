# The Go client's `Pulses` stayed with a dead replica

**Showed** to a tester of clients. With the first address dead, every call failed.

**Cause.** A stream tries only the preferred replica, and unlike `Watch`, `Pulses` did not look for a current one first.

**Fix.** Both do.

**Cost.** One more request for each call.

**Test.** `TestPulsesComeFromAReplicaThatAnswers`.
