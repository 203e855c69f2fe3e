# The console's deploy form sent a release that it did not show

**Showed** to the tester of clients and connectors, in Chromium. After a visit to another page, the form showed its first choice of release, and sent the earlier generation's that the draft still held.

**Cause.** The list was drawn before the history had answered, so it had no such option. Its value was set again only if that changed.

**Fix.** Every list gets its value after each drawing of its options. It costs nothing.

**Test.** `TestConsoleStillShowsAChosenReleaseAfterAVisitElsewhere`.
