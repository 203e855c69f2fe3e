# Kubernetes objects were deleted while a probation or a group could still go back to them

**Found by** a tester of containers and Kubernetes.

**How it showed.** A group's revert found its custom object and Service pruned, and ran a Job again. An app that left Kubernetes and failed on probation was installed there afresh.

**Cause.** A generation counted as final once it was `running`.

**Fix.** The settlement says that it is revocable while a probation or another member may still fail. Until then nothing is confirmed or withdrawn, and a generation that takes its place inherits the withdrawal.

**Cost.** Such objects go later, and the pods of an app that leaves Kubernetes run through its probation.

**Test.** `TestAProbationKeepsWhatItsFallbackHasInKubernetes`, `TestAGroupKeepsWhatItsMembersHaveInKubernetes`.
