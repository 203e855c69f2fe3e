# A restored ground believes a revoked site's reports

**Found by** a tester of restores. It is what [the first fix](a-restored-ground-forgot-revocations.md) left open. Whoever had stolen a site could call the restored ground first, and open a wave.

**Cause.** Only secrets and signatures waited for the sites to give the revocations back.

**Fix.** A cluster's reports, logs and answers wait in the leader's inbox until another site has answered, or an admin has run `keys resume`. Those of a site that is shown to be revoked are never read. An answer from 3.0 counts, though it gives nothing back, so its fleets need no new step.

**Cost.** A cluster with a direct link has an unknown status until a second site is heard. Behind a relay it waits for nothing, since the relay answers first.

**What stays.** The site that answers may never have heard of the revocation. To wait for all would blank the fleet's status for as long as one ship is away. Below level 3 nothing is suspended.

**Tests.** `TestARestoredGroundBelievesNoSiteThatAnotherMayKnowToBeRevoked`. `TestKnownBugBelowLevel3ARestoredGroundDoubtsNoKey` shows the last.
