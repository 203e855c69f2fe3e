# An aggregated API that is down was taken for an outage

**Showed** twice to the tester of the last fixes, on a real API server.
- A release broke the workload behind its own `APIService`. Neither the revert nor a rollback applied anything.
- Someone else's claim, whose owner is of such a kind, held up the removal of an app with a custom object.

**Cause.** The server answers 503 for that one group, and any prompt 503 counted as the server's own fault. That rule keeps a sound release from failing when one server of several is down.

**Fix.** Such a 503 now counts as a webhook's failure does. It is known by two signs of three: the aggregator's words, the `Audit-Id` header, which a balancer's own answer lacks, and an `APIService` that names a service. Counting repeats was not used, since a flaky balancer repeats by chance. The kind's scope is then taken from the inventory, so that the workloads are applied first. An object that has left the release and cannot be read waits for the pruning that follows.

**Cost.** At most one more read for each 503. A release with an object of someone else's aggregated API fails if that is down until the deadline. An object that cannot be read is never passed over, so its app's removal waits, and says why: roll back first. A proxy that rewrites the server's 503s makes them outages again.

**Still open.** A release or a revert that drops such an object is applied, and is unhealthy until the object can be read. Calling it healthy would hide what is left unpruned, and pruning the rest could take the object's operator.

**Tests.** `TestKnownBugAnObjectThatCannotBeReadKeepsTheReleaseThatDropsItUnhealthy`. `TestAnAggregatedAPIThatIsDown`: `own`, `dropping`, `stranger`. `TestWhich503IsAnOutage`.

**Since then,** [the runtime has been rewritten](../kubernetes-plan.md), which says what became of all that is left open here.
