# Required code ran on the Files of an earlier commit

**Found by** the author of an earlier fix, as a gap in it.

**Cause.** A later commit superseded the Files of a required deploy before they were sent. The code had to run all the same.

**Fix.** The ground makes the step of such Files required too. It waives that for later Files of the same code, for a cancellation, and once the code is waived.

**Cost.** Those Files cross the link although newer ones follow. Commits that 3.0 saved are not changed.

**Tests.** `TestTheFilesOfRequiredCodeAreSkippedOnlyForOthersOfThatCode`.
