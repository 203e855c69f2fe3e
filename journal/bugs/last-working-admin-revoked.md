# After a restore, the only working admin could be revoked

**Showed** to the tester of the ground's fixes. Nobody was left to resume the suspended tokens.

**Cause.** The guard on the last admin counted those that were suspended.

**Fix.** A raised ground also refuses to revoke the only admin's token that is not.

**Test.** `TestTheOnlyAdminWhoCanResumeTheOthersIsNotRevoked`.
