# A revoked operator returned with an earlier ID token

**Found by** a reading of OpenID Connect, and shown on a mock. dex's ID tokens last a day.

**Cause.** A revocation ended sessions and noted no time, and a sign-on checked only `exp`.

**Fix.** A revocation notes its time under the name and the subject, or the latest `iat` of the ended sessions if the provider's clock is ahead. A session ends 12 hours after its token's `iat`, so one token cannot be traded for ever either.

**Not chosen.** A limit of minutes on `iat` would fail on a wrong clock, and would still leave those minutes. A list of used tokens misses one that was fetched and kept.

**A first try** refused a token with no `iat`, which the standard requires. A shared case has such a provider. Such a token now opens a session unless its name was ever revoked.

**Left.** A token that was never used passes if the provider's clock is further ahead than the token was old.

**Test.** `TestOnlyAnIDTokenFromAfterARevocationOpensASession`.
