# Files went on rolling out after their lost release had returned

**Found by** drawn seed 61000437: a rollback of Files to `last-good`, on a cluster that had lost its copy and had no user of them.

**Cause.** Such a generation ends only once its release is whole. An arrival woke only the apps with a generation that had yet to begin.

**Fix.** It wakes Files that are rolling out too.

**Cost.** None.

**Test.** The saved case 61000437, which fails without the fix.
