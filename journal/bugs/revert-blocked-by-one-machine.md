# One sick machine kept a failed release on the others

**Showed as** the case `revert-passes-a-sick-machine`, and then on the controller's rig with a machine to spare: six hours after a revert, the failed release still served.

**Cause.** The good release failed on one machine, which so used up `maxUnavailable`. Placement preferred that machine, since it already had the version.

**Fix.** While the failed release is left anywhere, a machine on which the good one fails is chosen last. Its replica moves to a free machine. Each is tried once by each leader.

With no free machine, or for a stateful replica, the revert still waits, and status names the machine. To go on would take down more than `maxUnavailable`, for a release that may start nowhere. A drain lets it go on.

**Cost.** If the good release can start nowhere, it is tried on each free machine in turn. No format changed.

**Tests.** `TestRevertGetsPastAMachineOnWhichTheGoodReleaseFails`, `TestRevertWithNowhereToGoKeepsMaxUnavailableUntilTheMachineIsDrained`.

**The fix's tester broke it.** The mark on the machine outlived a later proof, so one crash moved a mended replica off its data. A proof now clears it (`TestAMachineThatWasMendedKeepsItsReplicaThroughACrash`).
