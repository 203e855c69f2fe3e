# A removed upgrade went on running

**Found by** a tester of the operator's tools, with one controller down. `wait` succeeded, and the other two still ran the program.

**Cause.** A cluster's removal settled once the agents had stopped. But controllers restart only while all three are well.

**Fix.** The removal also waits until each controller has been heard from its installed program.

**Cost.** A later generation ends the wait, since it may be the only way to mend the site. History then says `removed` of the one before.

**Tests.** `TestAClusterClaimsNoLevelWhileAControllerHasYetToGoBack`, `TestARemovalThatWaitsForAControllerHoldsUpNoLaterUpgrade`.
