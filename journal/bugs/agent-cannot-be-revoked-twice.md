# A stolen agent could not be revoked, once its place had been under an earlier issuer

**Showed** to the tester of the fixes to keys. It is in 4.0 too. After `machine/N` was revoked and `lanKeyVersion` raised, the next agent in that place was "revoked already", and ran the next secret.

**Cause.** A member's grant named its site's first issuer for good. So a second revocation was the same statement as the first, which the nodes hold as outlived.

**Fix.** A controller whose certificate has a new issuer makes a successor, whose grant names that. A place is revoked already only under every issuer that the members name now. Joined controllers and new tickets follow the change too.

**Cost.** One more key for each controller at each change. The ground must have heard the site since, and a controller on 4.0 names nothing.

**Test.** `TestAnAgentIsRevokedAgainUnderANewIssuer`.
