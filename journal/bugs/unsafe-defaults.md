# Three defaults left a way in

**Found** by the review of 4.0's known issues, and each shown on real processes.

| What happened | Fix | Test |
|---|---|---|
| A revoked operator returned with an unused ID token, if the provider's clock was fast (K41) | Each session notes how far that clock was ahead, and a revocation adds the most that any shows | `TestOnlyAnIDTokenFromAfterARevocationOpensASession` |
| Apps that share a user could kill each other (K104) | From Linux 6.12, an instance or a job signals only what it has started | `TestAnInstanceThatSharesItsUserSignalsOnlyItsOwn` |
| A fleet from 3.1 showed its names on port 7402 to anyone, for good (K37) | From level 5, a node with no token serves only its own computer | `TestANodeWithEarlierKeysKeepsItsScrapersUntilItsSiteIsRaised` |

**Cost.** Such a fleet's scrapers need the token, and its nodes new `keys` files, before the raise.

**Left.** With no session open, or only ones from ID tokens that were old when used, the ground underrates the provider's clock. Hooks and health commands can still signal, since they may have to reach their own app.
