# One fast clock ended a removed app's releases early

**Found by** reading the limits, and then a tester of suspected bugs.

**How it showed.** A replica whose clock was 40 days ahead led for under an hour. The release of an app that had just been removed was deleted, and its rollback refused.

**Cause.** Both of the leader's looks read its own clock.

**Fix.** Each replica's account has its clock, and the leader ends only what is due by another's too.

**Cost.** Nothing expires while no other replica that runs 3.1 answers. Two clocks that are both far ahead still end releases early.

**Test.** `TestAClockThatJumpsForAWhileExpiresNothing`.
