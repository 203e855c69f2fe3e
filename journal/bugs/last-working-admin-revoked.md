# After a restore, the only working admin could be revoked

**Showed** to the tester of the ground's fixes. Nobody was left to resume the suspended tokens.

**Cause.** The guard on the last admin counted those that were suspended.

**Fix.** A raised ground also refuses to revoke an admin's working token unless another is neither suspended nor ever expires. At first any that was not suspended would do, even an expired one, which the tester of the agent's fixes found.

**Test.** `TestTheOnlyAdminWhoCanResumeTheOthersIsNotRevoked`.

The next tester found the guard too wide: a token that expires could not be revoked beside another that works and expires. It now can (`TestAnAdminsTokenThatExpiresIsRevokedWhileAnotherWorks`).
