# A container that failed at once could pass for a success

**Showed** once in `TestAContainerThatExitsAtOnceGivesItsStatus`, under `-race` on a busy machine: `exit 3` was reported with no problem. A failed hook or job would have counted as done.

**Cause.** The shim learns which process is the container when runc has exited. It inherits the container a moment before it can collect runc. If it collected the container in that moment, it dropped the status as a stray's.

**Fix.** Until runc has exited, the shim waits for nothing else.

**Cost.** None. A shim that is already running stays as it was.

**Test.** `TestAContainerThatEndsBeforeItsRuntimeGivesItsStatus`, which failed 10 times of 10 without the fix.
