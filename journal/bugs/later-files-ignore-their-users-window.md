# New Files restarted their user outside its window

**Found by** a tester of the fix for [pairing](code-runs-on-another-commits-files.md). The ground had not heard that the commit before had run.

**Cause.** Files ignored the window of any user in their group.

**Fix.** They do so only while that user has yet to begin.

**Cost.** None.

**Tests.** `TestFilesThatJoinACommitTooLateKeepToItsCodesWindow`.
