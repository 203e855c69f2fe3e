# The Go client's `Watch` swallowed its callback's error

**Showed** to a tester of connectors.

**Cause.** An `unavailable` from the callback was taken for the stream's.

**Fix.** Any error of the callback ends the watch.

**Cost.** None.

**Test.** `TestAWatchEndsWithAnyErrorOfItsCallback`.
