# Code ran on another commit's Files

**Found by** two testers, with no fault. It took two commits that waited together, or `rollback --change`, or a cancellation.

**Cause.** A later generation of Files met the code's need, and the code was then given whatever was good or prior. A rollback also dropped its group, so nothing said which code its Files were for. And each app's rollback chose its target alone.

**Fix.** The record of Files remembers their last eight deploys, and code gets those of its own commit, or waits. A rollback of Files names the code that must keep what it has. A cancellation keeps its group. A rollback passes over skipped code whose Files or needs never ran. Code on probation keeps its Files when the next commit's are reverted. Three gaps were closed later: `required` code whose Files never arrived, a cluster that has lost its log, and a rollback to code whose Files the cluster has deleted.

**Cost.** A rollback of code alone, to a commit that the cluster skipped unknown to the ground, waits until its Files are there too.

**Tests.** `TestCodeWhoseFilesWereSkippedBeginsOnlyOnThose`, `TestAnUndoneCommitMixesNothingWhicheverHalfComesFirst`, `TestACancellationLeavesItsAppInItsGroup`, `TestCodeOnProbationKeepsItsModelWhenAThirdAppFailsTheNextCommit`, `TestAnUndoLeadsToOneCommitsCodeAndFiles`, `TestGoingBackToACommitThatWaitsKeepsItsGroup`.
