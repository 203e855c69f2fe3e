# A frozen leader took its successor's report for a loss

**Showed as** `operating/paused-leader-is-no-site-that-went-back`. After a pause of ten seconds the site raised `cluster-went-back`, and a held deploy failed without running its hook.

**Cause.** The leader woke, and read a receipt for its successor's report before any word from its peers. It compared that position with its own copy of the record, which was only out of date.

**Fix.** It asks the keepers first, also when the ground says that the site went back, since a later epoch may have dealt with that. Nothing starts while it asks: a site that has really gone back must not use that moment.

**Cost.** One look at the keepers, when a receipt contradicts the controller's copy.

**Test.** `TestALeaderThatWasDeposedUnawaresTakesNoLaterReportForALoss`.
