# A retry with own values succeeded falsely, or was refused

**Found by** the tester of stacks. A deploy of other own artifacts under a used request id was reported as saved. A true retry with own secrets was refused once a cluster had gained the label.

**Cause.** The request's identity had none of the own artifacts, and all of the own secrets.

**Fix.** It has neither. The ground compares both, on each cluster that the saved generation and the retry share.

**Cost.** One step is read for each target of such a deploy.

**Test.** `TestARetryMayHaveMoreClustersOwnValuesButNoOthers`.
