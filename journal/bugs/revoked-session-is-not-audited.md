# The use of a revoked session left no audit entry

**Showed** to a tester of roles.

**Cause.** A revocation deleted the sessions, so nobody knew whose the token was.

**Fix.** Their hashes are kept, as a revoked token's is.

**Cost.** One small record for each.

**Test.** `TestASessionEndsWithItsGroupsClaimAndIsKnownOnceRevoked`.
