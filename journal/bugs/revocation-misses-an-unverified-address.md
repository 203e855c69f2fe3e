# `token revoke sso:EMAIL` missed sessions

**Showed** to a tester of sign-on, whose provider sent no `email_verified`, or sent it as text.

**Cause.** Such a session was named by its subject alone.

**Fix.** The text counts. An unverified address names nobody, but a revocation goes by it too.

**Cost.** That needs level 3.

**Test.** `TestASessionEndsWithItsGroupsClaimAndIsKnownOnceRevoked`.
