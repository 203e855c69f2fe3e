# A fast clock displaced other sites' logbooks

**Showed** in a reading of the design, and then on real processes. Another site's newest events went, with no gap shown.

**Cause.** A full archive drops the pages with the earliest dates, and those from the fast clock were always later.

**Fix.** Pages that are dated over a day ahead go first.

**Cost.** The site that had the fast clock loses those.

**Test.** `TestPagesFromAFastClockDisplaceNoOtherSitesNewest`.
