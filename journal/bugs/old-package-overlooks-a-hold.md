# Emptied controllers on the old package overlooked a hold

**Found by** a tester who worked as an operator. A cluster was installed with 7496711, upgraded, and not yet raised. Its three controllers were emptied under the crew's hold, and a deploy and a purge that had been waiting then ran.

**Cause.** Emptied controllers run their installed program, which knows no keepers and so no hold. The ground sent the intents again with the upgrade. Withholding them was not enough: the relay keeps each slot's last notice, and gave the purge to the emptied controllers by itself.

**Fix.** Once such controllers ask for an epoch, the ground sends only the upgrade, until an upgraded one reports or `lodestar` is removed there. And as soon as an intent is known to have arrived under a hold on such a cluster, the ground replaces it in its slot with one of generation 0, which every version passes over.

**What is left.** The old program still obeys an intent that a relay has before that replacement, which takes a report and one more trip. Raising the level, or installing the new package, closes that too.

**Cost.** A small notice for each held intent. Other apps wait for the second upgrade, which needs all three controllers; an alert says so.

**Tests.** `TestControllersThatFallBackToTheFirstLevelAreSentOnlyTheirUpgrade` and `TestRelaysAreLeftNoHeldIntentForControllersThatMayFallBack`.
