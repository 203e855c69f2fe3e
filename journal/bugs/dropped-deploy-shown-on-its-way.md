# A site dropped a saved deploy, and status showed it on its way for ever

**Showed** in drawn seed 86201465, and then to a tester. A site was put back to before an app, and the ground was restored before it answered. The site took the restored ground's floor, and dropped the saved deploy. No alert named the app.

**Cause.** A report left out an app that had only a floor. The ground inferred the floor from the report's epoch, but a site that resolves a doubt keeps its own.

**Fix.** For a restored ground, a report lists an app whose floor is above all that has settled. Status and `generation-lost` then ask for the deploy again.

**Cost.** One more row in such reports, until the app is deployed or removed.

**Test.** `TestARestoredGroundIsToldOfAnAppThatHasOnlyAFloor`.
