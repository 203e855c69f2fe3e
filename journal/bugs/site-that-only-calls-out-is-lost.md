# A site that could only call out was never reached after a move, or when it was added

**Found by** a tester of plans, behind a stateful firewall.

**Cause.** Such a site hears only those that it calls, and it calls only over the links of its own plan. A new plan dropped the old link at the relay, which then did not answer. A site that was installed before it had any contact called nobody.

**Fix.** A plan keeps one past contact of each link that it drops, if that leaves a site none of the links that it calls on, or if the site has yet to confirm the last plan. A site with no link and only its installed plan calls the ground and the relays that it knows.

**Cost.** The old link stays in the plan until the next, as metered. A tester showed that releases went on crossing it without that mark. A site with no plan sends each hub a probe every five minutes.

**What is left.** In a fleet of over 16 relays a new site knows none of them. It needs its contacts at `init`, as the manual says.

**Tests.** `TestADroppedLinkIsMeteredUntilAPlanBringsItBack`, `TestASiteThatIsMovedKeepsItsOldLinkUntilItHasThePlan`, `TestASiteThatIsInstalledWithNoContactCallsTheRelaysAndTheGround`.
