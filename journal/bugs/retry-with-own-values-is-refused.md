# A retry of a saved deploy with own values was refused after a change of labels

**Found by** the tester of wide fleets, on real processes.

**It showed** as exit 2 or 3 for a deploy that was saved, if it had an own hotfix or own secrets, and a cluster had gained or lost the label.

**Cause.** The request's identity had each cluster's fix. And the client stopped at a target whose secret or artifact it could not read, or when there was no target.

**Fix.** The ground compares the fixes of the saved targets only. With a request id, the client goes on without such targets. The ground refuses that unless it is a repeat, and the client then names what it could not read.

**Cost.** With a request id, such a mistake is told only after the upload.

**Test.** `TestARetryMayHaveMoreClustersOwnFixesButNoOthers`, and `TestOneSignedFileGivesEachClusterItsOwnValues`.
