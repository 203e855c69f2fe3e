# Agents that were dropped while on 7496711 returned as a quorum, and a hook ran twice

**Showed** to the tester of [the fix that brought it in](older-agents-were-silent-keepers.md). At level 1, five machines of six went back to 7496711 and were dropped as keepers, and a hook ran on the sixth. After a power cut the five returned with the new package, beside two empty controllers, and the hook ran again. The same tester found that from seven machines up, where all six keepers can go back at once, that fix did not help: six empty of nine cannot look.

**Cause.** Those agents counted towards the write that dropped them, but stored nothing. So the new roster lay on four disks of nine, and the other five were a sound quorum of the old one.

**Fix.** The earlier one is narrowed. At level 1 such an agent is silent again: it counts for no look, record, change of roster or declaration, so its disk holds all that it ever promised. Where only those agents are missed, and most of the controllers have stored, two things are *presumed*: that a leader may take office, and the value of the app `lodestar`, whose permits also wait for the log. Such a leader has each other app's value recorded before that app acts. An upgrade thus gets through at any size, and brings the keepers back.

**Not chosen.** An agent could start as empty once 7496711 has used its data. We know of no trace that this release always leaves, and five or more keepers that all came back empty would need the ground's declaration after every ordinary return and upgrade. Dropping the machines before a removal would leave three keepers, which cannot bear one controller's death. Neither was built.

**Cost.** No format or message is new. After such a removal the other apps run on, but begin nothing, and may not restart, until enough machines are upgraded or get the new package. Meanwhile the generation of `lodestar` itself is only as safe as the log.

**Still open**, and older than both fixes: while *every* agent in reach runs 7496711 the log stands in for all apps, and the same faults can then lose a record. Refusing that too would stop every cluster that goes back with only its controllers on the new package. In that state the roster also shrank, which [is mended](the-log-stood-in-for-a-change-of-keepers.md). The same tester showed both on the program from before either fix.

**Tests.** In `older_agents_test.go`: `TestNoHookRunsTwiceWhenAgentsComeBackFromTheReleasedProgramWithOldCopies`, `TestAClusterUpgradesAgainWhenMostOfItsAgentsHaveReturnedToTheReleasedProgram` (from seven machines up) and `TestALeaderThatPresumedOnOlderAgentsActsOnNoOtherAppsValue` failed before. `TestKnownBugADeployWaitsForTheAgentsThatReturnedToTheReleasedProgram` shows the cost, and `TestKnownBugKeepersCanForgetAHookThatRanWhileEveryAgentWasOnTheReleasedProgram` what is open. The exhaustive model and the simulated fleets have no old agents.

The tester of the last mends reported that the wait for a third controller needs no restart: of two machines, one that is wiped while a controller is down stops every deploy. That wait ends by itself. An agent on 7496711 excuses one silent controller after a minute of wall time, and the script, on a fast clock, gave up after 16 seconds. Given 100, it passes with the released program, the controller still down. `TestWipedAgentsOnTheReleasedProgramUpgradeAgainWhileAControllerIsDown` covers the controllers' part. The known bug needs the other two controllers to restart.
