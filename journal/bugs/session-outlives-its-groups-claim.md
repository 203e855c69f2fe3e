# A session kept the groups of a claim that no longer counted

**Showed** to a tester of sign-on, after a change of `--groups-claim`.

**Cause.** Only another issuer or client closed the sessions.

**Fix.** Another claim closes them too.

**Cost.** Everyone signs on again after that change.

**Test.** `TestASessionEndsWithItsGroupsClaimAndIsKnownOnceRevoked`.
