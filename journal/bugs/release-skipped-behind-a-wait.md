# A release was skipped for a newer one that could not begin yet

**Showed** in two ways, both to testers who used the product on real processes, with no fault.

- The tester of the core saved `api` 2, a `client` that needs it, and `api` 3 that needs that client, all between two windows. The three waited for ever. Of two deploys staged between windows, the first did not run.
- The tester of operators' work staged a removal or a deploy, staged another deploy for later, and exported. The first never happened.

**Cause.** The ground shipped the releases of the newest generation, and of the newest that was neither staged nor held. One that waited for another app counted as ready, and of
several staged ones only the last counted. The others' releases travelled only if no merged patch was smaller. An export also left out their intents, which the links send.

**Fix.** A step that waits for a later time, or for more needs, than the one before it names that one as able to run meanwhile. `Pair.Needed` follows those names. A step that waits for no more
takes over its predecessor's, so an app whose file always has the same `needs` is still merged to one patch. A step that is paused, or waits for its wave, yields to the one before it: the first fix left that out, and the tester of the ledger found a staged deploy stuck behind a wave. An export has every intent that the links would send.

That tester also saw "100% of its release has arrived" for the skipped release, since the figure was of all the app's patches. It now counts those up to the release, and is left out if none leads there (`TestAReleaseThatIsNotSentShowsNoProgress`).

**Cost.** Releases that may run in between are now sent, kept and not merged away. The quota counted them already. Two new keys in a step, written once the ground's level is raised.
Until then `needs` is refused, and the ledger must keep the old rule, since replicas at 7496711 derive each intent from it. But no replica need agree on what is shipped, and a cluster on either version keeps the release of an intent that waits. So `Pair.Shipped` adds the earlier staged releases for the links and for exports.

**Tests.** `TestWhatMayRunWhileLaterStepsWaitIsNeeded`, `TestAStagedDeployIsNeededWhileANewerOneWaitsForItsWave`, `TestAFileHasWhatIsStagedForBeforeTheNewest`. For an unraised ground, `TestAGroundAtTheFirstLevelSendsEachStagedReleaseThatMayRun`.
