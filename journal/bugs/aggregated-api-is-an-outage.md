# An aggregated API that is down is taken for an outage

**Showed** twice to the tester of the last fixes, on a real API server. **It is open, and no fix was tried.**
- A release broke the workload behind its own `APIService`. Neither the revert nor a rollback applied anything.
- Someone else's claim, whose owner is of such a kind, held up the removal of an app with a custom object.

**Cause.** The server answers 503 for that one group, and any prompt 503 counts as the server's own fault. That rule keeps a sound release from failing when one server of several is down.

**What may do.** Blame the release for a 503 that keeps coming from one group that is not built in, while the inventory can be read.

**Test.** `TestKnownBugAnAggregatedAPIThatIsDownEndsARevertAsAnOutageWould`, for the first.
