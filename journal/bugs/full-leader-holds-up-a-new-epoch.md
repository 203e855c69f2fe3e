# A controller whose disk filled as it began an epoch held up the other two

**Found by** drawn seed 93025915.

One controller was off, and another had just been emptied. The third began a new epoch with that one, and its disk filled within milliseconds. When the first returned, it waited for the full one. Nothing was committed for 31 minutes, until the disk had room. No data was lost and no answer was wrong.

**Cause.** A replica joins an epoch only once every member has stored that it is one, so that each reads it after a restart. A full disk cannot store that. A new epoch would have left the full one out, but that took two controllers with no leader, and the second still followed the full one.

**Wrong guess.** The race looked essential, and it is not. The disk may fill at any time while the epoch has only two members.

**Options.**

- Have the full leader step down, so that the other two are leaderless. Rejected before it was built: the full disk may be the follower's, and then nobody steps down.
- Let the replica that cannot join begin the new epoch. `Status.Blocked` says that it waits for a peer whose disk has stalled, while the third works. The two members can commit nothing then, so nothing is interrupted. This was chosen, and covers both.

**Tests.** `TestAControllerJoinsAnEpochThoughAFoundersDiskHasFilledSince`, and the seed in `draw/full_leader_test.go`.
