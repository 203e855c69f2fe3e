# The logbook lacked the exit of an instance that served beside its successor

**Showed** to a developer who read the agent, and then in a test.

**Cause.** An outgoing instance has its own listener, which wrote nothing.

**Fix.** Both listeners note an unasked exit by one function.

**Cost.** None.

**Test.** `TestTheExitOfAnInstanceThatServesBesideItsSuccessorIsInTheLogbook`.
