# A ground that moved stranded a site that was away

**Showed** in the manual's own limits, and then on real processes. The site could only call out, and knew none of the new addresses.

**Cause.** Nothing checked the step of waiting for the sites.

**Fix.** The ledger notes which charter first named each address. `replicas replace` keeps a running replica that is the last which a neighbour has confirmed.

**Cost.** That also holds up a move for a neighbour which the ground can call, until the old replica is stopped. A dead replica is replaced regardless.

**Test.** `TestTheGroundKnowsWhichNeighboursLackACharter`.
