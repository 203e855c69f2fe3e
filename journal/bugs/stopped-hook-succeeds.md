# A hook that was stopped could count as a success

**Found by** a tester's reading, and then shown by its test. A hook or a job exited with status 0 on the signal from `stop-apps`, and the agent started again with no reboot. Half a migration would have counted as a whole one.

**Cause.** Only an agent that had itself asked for the stop knew of it.

**Fix.** The shim notes in the outcome that it was told to stop first. A hook's status 0 then leaves its outcome unknown.

**Test.** `TestAHookThatExitsWellOnAnothersStopHasNotSucceeded`.

**Cost.** A hook that really finishes within its grace is unknown too. One field in the outcome's file.
