# A bare Pod that a node's shutdown had ended was called healthy

**Showed** to a tester of the clients.

**Cause.** The phase Succeeded counted as ready, whatever the restart policy.

**Fix.** A Pod that was to run for ever is unready once it has ended. The next instance makes it anew.

**Cost.** None.

**Test.** `TestWhatAnEarlierVersionHasLeft/ended`.
