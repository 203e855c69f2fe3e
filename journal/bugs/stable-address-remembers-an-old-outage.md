# A stable address took a short restart for an outage that had long ended

**Found by** a tester of pipelines.

**How it showed.** A caller's last connection fell in a long outage. Its next, in a restart of 3 s, was reset at once.

**Cause.** The list is read only for a connection, so it looked as if it had been empty throughout.

**Fix.** An outage begins anew if the list has been written since, or if a listed instance has not been tried for five seconds.

**Cost.** None.

**Test.** `TestAnOutageThatMayHaveEndedIsWaitedOutAnew`.
