# A site that was put back from images began a held deploy

**Found by** a tester of sites, on real processes, in some runs only. A reader found that it always happened if the crew had made as many changes since as the site had lost.

**Cause.** Three. The hold came back only in the ground's answer to the site's doubt, two round trips after its first report, and the intent came after one. The doubt kept back only generations with a hook. And the site judged whether it had missed a hold by its last revision, which the two histories count alike.

**Fix.** Each intent carries the holds on its app, and the site records those before it accepts the intent. The ground remembers a hold until a report has the crew's lifting of it. The keepers date each hold and duty apart (`known.Dates`), so a hold is news unless that very hold has changed since. A site that knows that it has gone back begins and starts nothing until it is answered. `hold-lost` names a hold that had been forgotten.

The ground now also takes an app that is absent from a later report for a sign of going back, unless it was removed.

**Cost.** An intent for a held app is longer by the hold's reason, and is sent again if a hold is reported while it travels. After `cluster-went-back`, a crashed instance waits a round trip.

**Tests.** `TestASiteThatWasPutBackTakesItsHoldsFromTheIntent`, `TestAnIntentCarriesAHoldUntilTheCrewHasLiftedIt`, `TestAClusterThatOnlyLacksAnAppIsToldThatItHasGoneBack`.
