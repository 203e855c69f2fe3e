# A logbook was called complete while events were still to come

**Found by** a tester of suspected bugs, and by a test of restores.

**Cause.** A site's contents named neither the machines that were keeping their events, nor the older streams that it lists only in turns.

**Fix.** They name the machines in service that are out of reach, and each is shown as a gap until it returns. They also count the pages of the older streams, and any shortfall is a gap.

**Cost.** About 17 bytes in a parcel for each of up to nine machines. A cut is noticed only after some seconds, so the newest contents can miss it until the next.

**Test.** `TestAMachineThatIsOutOfReachIsAGapUntilItReturns`, `TestARestoredGroundShowsAGapForTheEventsOfEveryProcess`.
