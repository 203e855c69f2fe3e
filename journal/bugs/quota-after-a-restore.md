# A restored ground can accept a deploy that passes the quota

**Found by** reading the limits, and then a tester of suspected bugs.

**How it showed.** Three apps were deployed after a backup, and two more after its restore, before the next contact. The site held 17.5 MB under a quota of 15 MB.

**Cause.** Until a cluster reports, the ledger cannot tell a backup that lacks nothing from one that lacks a quota's worth. The first needs the deploy saved, and the second refused.

**Fix.** None: it is open. We tried refusing every new release for a cluster until it has reported. That also refuses the deploys that the manual's restore asks for, and urgent fixes to a site that cannot answer. Nine tests of what a restored ground promises for such deploys failed before the run stopped, so it was taken out.

**Cost.** None.

**Test.** `TestKnownBugARestoredGroundCanAcceptWhatPassesTheQuota`.
