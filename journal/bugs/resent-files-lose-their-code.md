# Files that were sent again ran under the old code

**Found by** a tester of the core, on real processes and with no fault. Their code had failed, and a commit changed a third app of the group.

**Cause.** A deploy kept no tie to a partner that had failed.

**Fix.** The same Files stay tied to their user, and wait for its mend.

**Cost.** Their other users wait too.

**Tests.** `TestFilesThatAreSentAgainStayTiedToTheirFailedCode`.
