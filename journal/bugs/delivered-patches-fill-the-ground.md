# Deploys were turned away, since patches that had arrived filled the ground

**Showed** to the tester of large releases, in `heavy/delivered-patches-give-way-to-a-deploy`. On replicas sized by the manual, the seventh of ten releases was refused as "short of disk" for hours.

**Cause.** The catalogue keeps each patch for three days, in case another cluster needs it. A lack of room freed broken uploads and builds that were sent ahead, but no patch.

**Fix.** When a deploy finds a replica short, or one says so in its account, the leader forgets every patch that no shipment lists. Each replica then deletes their files at once. A leader with planning left does not, since it cannot yet tell which are listed. The deploy's client asks again by itself.

**Cost.** On a ground that is short, a later wave's patch is made again.

**Tests.** `TestPatchesThatHaveArrivedGiveWayAndThoseOnTheirWayStay`, and `TestStoredPatchesAreCopiedCheckedAndCollected` for the files.
