# One cluster ran another's own artifact

**Found by** the tester of stacks, with no fault. `--release 1` gave mars the artifact that was made for moon. So did a deploy by label, during which mars gained the label.

**Cause.** A generation with one release was taken to have one for all, and the client named no targets when those that it had read shared a release.

**Fix.** A generation has own releases if its `Reach` is empty, which is how 4.0 stored that, so ledgers from 4.0 are covered with no new field. Such a release is promoted to no other cluster, and a deploy that takes one is marked too. The client names each target unless one source serves all, which also covers `artifacts` and `send-ahead`.

**Cost.** A generation that 3.0 or earlier saved has no `Reach` either, so its release is no longer promoted to a further cluster. The refusal says to give the artifact.

**Test.** `TestNoClusterIsPromotedToAnothersOwnArtifact`, `TestAReleaseThatWasChosenForSomeTargetsIsNoOthers`.
