# Emptied controllers on the old package overlooked a hold

**Found by** a tester who worked as an operator. A cluster was installed with 7496711, upgraded, and not yet raised. Its three controllers were emptied under the crew's hold, and a deploy and a purge that had been waiting then ran.

**Cause.** Emptied controllers run their installed program, which knows no keepers and so no hold. The ground sent the intents again with the upgrade. Withholding them was not enough: the relay keeps each slot's last notice, and gave the purge to the emptied controllers by itself.

**Fix.** Once such controllers ask for an epoch, the ground sends only the upgrade, until an upgraded one reports or `lodestar` is removed there. And as soon as an intent is known to have arrived under a hold on such a cluster, the ground replaces it in its slot with one of generation 0, which every version passes over.

That left the intents of the last round trip, whose replacement raced the epoch's answer. So an upgraded cluster at level 1 now gets every intent veiled: generation 0, with the number in a key that only the new program reads. Copies from before the upgrade are replaced once they are known to have arrived. The race was found by reading; one run on real processes did not hit it, with or without the veil.

A tester of the ground then showed that the veil came back when the upgrade's removal was reported, and that a carried file could not replace a veiled intent, having its slot and stamp. The veil now stays off after a removal, and each form has its own slot in a file (`TestACarriedIntentIsNewsToAClusterThatPassedOverItsVeiledForm`).

**What is left.** The ground veils from the first report of the upgrade, and until it sends a rollback or a removal of it. Outside that time the cluster may be running 7496711 on purpose, and would pass over every veiled intent until a report had come back. The relay's copy is the same bytes for those controllers as for emptied ones, and 7496711 can be told nothing that it does not already read, so no form of the intent serves both. No fix was tried, since the ground hears the same from a cluster that has upgraded and been held as from one that the upgrade has yet to reach, and the second must be served. Veiling from when the upgrade is saved would stop its apps' deploys meanwhile, and still recall no copy that a relay already has. `TestKnownBugAnIntentHasNoVeilUntilTheUpgradeIsReported` shows it.

**Cost.** A small notice for each intent at level 1. A cluster that falls back unasked gets its intents a round trip later. Other apps wait for the second upgrade, which needs all three controllers; an alert says so.

**Tests.** `TestControllersThatFallBackToTheFirstLevelAreSentOnlyTheirUpgrade`, `TestAnIntentIsVeiledOnlyWhileItsClusterIsUpgraded`, `TestAVeiledIntentIsCarriedOut` and `TestRelaysAreLeftNoHeldIntentForControllersThatMayFallBack`.
