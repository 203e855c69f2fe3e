# A group behind a gateway could not be upgraded

**Showed** to a tester of the operator's tools.

**Cause.** Replica 0 had to hear a neighbour. Its trial makes it a follower, and only the leader connects to a gateway.

**Fix.** At a site with a gateway, that is left to the last replica's trial, when the leader runs the new program too.

**Cost.** There, a program that cannot use the links is on all three replicas until that trial's deadline.

**Test.** `TestAGroupWhoseOnlyNeighbourIsBehindAGatewayUpgrades`.
