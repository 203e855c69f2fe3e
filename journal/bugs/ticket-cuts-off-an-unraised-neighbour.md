# A ticket made the ground draw a key that a neighbour could not follow

**Showed** to the tester of the operator's tools at 4.0, beside a site at level 3. A restore of an old backup can still leave one there.

**Cause.** `checkReach` asked for the neighbours' levels only on a revocation or a rotation. A new recipient needs a key too.

**Fix.** It asks whenever the recipients gain one, but for a new site's first ticket. `join` needs no link, and so cannot be refused: its ticket is.

**Test.** `TestATicketIsRefusedWhereANeighbourCouldNotFollowItsKey`.
