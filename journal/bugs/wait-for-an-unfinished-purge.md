# `wait` succeeded for a purge that had deleted nothing

**Found by** a reading of the manual's limits, and then shown on real processes. The only machine with the data was off.

**Cause.** A removal settles on the machines in reach, and only a note told of the others.

**Fix.** The report and status say `unpurged`, and `wait` exits with 4 while they do. A tester of the fix found that a later deploy ended that too soon; it now lasts until the machine is back or retired.

**Cost.** A script must wait again once the machine is back or retired.

**Test.** `TestAPurgeSaysThatASilentMachineMayHaveTheData`, `TestAWaitJudgesEachTargetByItsOwnGeneration`.
