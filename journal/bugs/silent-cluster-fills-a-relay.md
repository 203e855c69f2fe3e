# A cluster that was away filled its relay

**Showed as** `custody/silent-cluster-does-not-fill-its-relay` (315 hours for a neighbour's urgent release) and `custody/relay-is-freed-of-a-ship-that-moved-on`.
A dead link between two relays did the same, and pieces that came for a retired cluster were pinned for good.

**Cause.** Custody ended only when a piece moved on, was recalled or was presumed delivered. None of those happens while the way on is shut, and a recall
does not reach a relay that no longer leads to the cluster.

**Fix.** A relay that is two thirds full *parks* a cluster whose custody has not moved for a day, or at once if the plan says that it will not and another cluster waits.
Parked clusters share half of the relay. The rest becomes cache, and senders keep to the share, which the inventory tells them. The rule looks at movement and not
at causes, so it also covers a gateway that is down. Custody ends wholly for a cluster that is retired, or that the plan no longer reaches from here.

A restart forgets who was parked, and leaves too little custody to park them again: a neighbour then waited nearly three days. So while another cluster waits,
cache counts towards the two thirds.

The [attempts to break the fixes](../breaking-the-fixes.md) found that, and it led to one more. The day was also counted from when custody was first seen. So a restart began it again, and each silent cluster that took the freed room had a day of its own.
It now counts from the cluster's oldest job, or from the last piece that moved, and a silent cluster can be parked before it has any custody. A piece that is only presumed
delivered is no movement while another cluster waits. In 150 random histories with two to four silent clusters, and a restart, a wipe or neither, the neighbour waited over
18 hours in 64 and up to 132. Now it waits for at most two contacts of the trunk, 12 hours.

Holding pieces back at the ground until shortly before the far contact was considered. It needs no word from the relay, but fails when the plan changes afterwards.

**Cost.** Cache that a neighbour displaces crosses the trunk twice. After a restart, a crowded relay may park a sound cluster whose job is over a day old, until its next contact. A relay at 7496711 parks nothing.

**Tests.** `custody/parked_test.go`, `custody/parked_again_test.go`.

**Run** on real processes, by a second reader: six silent clusters, contacts of an hour in every six, and a restart of the relay after two days. The neighbour's release ran in half an hour. With the day counted from custody, it had not run after 48 hours. On links that are always up, both programs took under four hours. One run each.
