# A mend stays halted behind two canaries

**Found** by a tester of commits. A group fails on two canaries while the link is down, and the next commit mends it. Both canaries run the mend, but the last wave stays halted until `apply` is repeated.

**Cause.** The first canary's report has the reverted app sent again, with the other canary standing at the old generation (`wavesAgain`). When that one reports its revert, the app is sent again to it alone: `haltedAt` looks for the old generation, which the last wave no longer has. `standingResult` stays failed. 3.0 sends nothing again by itself, and always needs the second `apply`.

**Fix.** [A change is fixed when it is saved](../a-change-is-fixed.md).

**Test.** `TestAMendPassesAnyNumberOfCanariesThatHadFailedUnheard`.
