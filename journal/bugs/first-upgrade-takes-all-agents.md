# An upgrade from 7496711 takes all of a cluster's agents together

**Found by** a tester of the keepers' fixes, as a lead about a second upgrade. With the released program, six machines and `maxUnavailable: 1`, all six agents were on trial within the same second, in the first upgrade and again after `remove lodestar`. The app ran on, and both upgrades succeeded.

**Cause.** The leader that begins the upgrade runs 7496711. With no good release of `lodestar`, it takes that for a first install, and orders and permits every machine. Each agent then waits only for the three controllers. The new leader's limit applies to the orders that it gives, and none is left to give.

**Open.** A new leader could take the orders back while the last controller is on trial. That was not built. After a return to 7496711 it would do harm: while only some of the keepers' machines have upgraded, [other apps may not restart](dropped-agents-returned-as-a-quorum.md), and taking turns would draw that out over several trials. In a first upgrade it would race the released agent's start of its trial. As it is, apps run on, and each agent goes back unaided from a program that fails.

**Test.** `TestKnownBugAgentsThatTheReleasedControllersOrderedUpgradeTogether`. It gives the released leader's orders by hand.
