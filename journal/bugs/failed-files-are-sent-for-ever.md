# The ground sent two failed Files again and again

**Found by** a tester of the fix for [mended Files](mended-files-come-without-their-partner.md).

**Cause.** Each took the other's resending for a mend.

**Fix.** Files that were blamed are sent again only for a later change.

**Cost.** None.

**Tests.** `TestFilesThatFailTogetherAreBothSentAgain`.
