# A following mirror lost a ground that had moved

**Showed** among the known issues, and then on real processes. After all three replicas had moved, `--follow` copied nothing and did not exit.

**Cause.** It asked only the addresses that it was started with.

**Fix.** Each update adds the computers that the ground has named to the next one's addresses.

**Cost.** A mirror that is started later still needs a current address.

**Test.** `TestAMirrorFollowsAGroundWhoseReplicasHaveAllMoved`.
