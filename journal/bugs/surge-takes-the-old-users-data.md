# A successor of another image user took the data from the instance that still served

**Found by** a tester of containers and Kubernetes.

**How it showed.** With `maxSurge`, the successor failed, and the old container ran on, healthy, unable to write.

**Cause.** Only the spec's `user` kept two instances from overlapping, and only a hook borrowed data.

**Fix.** A container that starts beside its predecessor borrows the data as a hook does.

**Cost.** None.

**Test.** `TestASuccessorOfAnotherUserLeavesItsPredecessorTheData`.
