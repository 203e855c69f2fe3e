# A new freeze erased those that a restore had lost

**Showed** in the manual's own limits, and then on real processes. A deploy ran in a confirmed freeze.

**Cause.** A later calendar replaced an earlier one whole, though the restored ground had not heard the cluster's.

**Fix.** Until then a calendar names the range of ids that the ground may lack, and the merge keeps those.

**Cost.** A cluster on 3.0 still replaces its calendar whole.

**Test.** `TestAnEditOfTheCalendarKeepsTheFreezesThatARestoreHasLost`.
