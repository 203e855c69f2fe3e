# An `apply` that was refused for want of rights left no audit entry

**Showed** to a tester of roles.

**Cause.** The refusal came inside a comparison's answer of 200, and the command asked no further.

**Fix.** A comparison audits its first refusal for rights.

**Cost.** None.

**Test.** `TestAnApplyThatIsRefusedForWantOfRightsIsAudited`.
