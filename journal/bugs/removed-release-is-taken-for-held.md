# A deploy after a reported removal can wait until the cluster is heard again

**Found by** the tester of the last fixes to the planner, on real processes. An app was removed six minutes before a contact ended. A new version, sent while the cluster could hear but not be heard, waited for its release. Of 24 apps removed near a contact's end, 9 waited on b92b935 and 21 on 65676c7, in one run each. **It is open.**

**Cause,** by reading. The report that says `removed` can still list the release, which the cluster deletes soon after. The ground takes it for held, and sends a patch from it.

**What may do.** Take none of an app's releases for held once its removal is reported, unless that removal keeps it. No fix was tried. The wait ends with the next report, and nothing is lost.

**Test.** `TestKnownBugAReleaseThatARemovalsReportStillListsIsTakenForHeld`.
