# A sign-on that was under way outlived its client

**Showed** to a tester of sign-on.

**Cause.** Only the issuer was checked again after the provider had answered.

**Fix.** So are the client and the groups claim.

**Cost.** None.

**Test.** `TestNoSessionOpensBySettingsThatHaveSinceChanged`.
