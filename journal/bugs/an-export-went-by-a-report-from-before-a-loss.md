# An export went by a report from before the site's loss

**Showed** to a tester of sites. A site that was put back from an image needed two journeys to start its apps.

**Cause.** `addCargo` left out whatever the last ordinary report showed as running.

**Fix.** While a site asks for an epoch, its export has every intent and release that it needs.

**Cost.** That export is larger.

**Test.** `TestAnExportHasAllThatASiteRanOnceItHasAskedForAnEpoch`.
