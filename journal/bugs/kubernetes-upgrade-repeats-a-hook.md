# The upgrade from 7496711 ran a chart's migration again

**Found** by the tester of the runtimes' last fixes (find 7): with no deploy, and under a hold.

**Cause.** 7496711's inventory names no version, so a higher generation was taken for an upgrade. But a generation that keeps its instance, as for another deadline, never reached that inventory.

**Fix.** The agent says whether an instance's version is the last good one as it starts. Over such an inventory, that is no event.

**Cost.** No format changes. A machine that has not heard how the app last settled still goes by the generation.

**Tests.** `TestTheLastGoodVersionRunsNoHookOverAnInventoryOfTheReleasedProgram`, `TestAnInstanceKnowsWhetherItIsARevert`.
