# A site that knew only the followers' addresses was never answered

**Showed** to a tester of the ground's tools, after a replica was moved while the site was away.

**Cause.** A site with bearers sends only calls until one is answered. Only a bundle counted as hearing a neighbour, so the leader was not found deaf.

**Fix.** A call counts too, and the leader gives way.

**Cost.** It takes up to two minutes. Each follower sends its siblings one small message a minute for each site that calls.

**Test.** `TestAReplicaThatDoesNotLeadIsToldOfASitesCalls`.
