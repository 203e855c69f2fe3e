# A test's only scrub came before its damage

**Showed as** `TestOnlyTheDamageOfABaseIsSentAgain` giving up, in 21 of 24 runs with eight copies on one core.

**Cause.** A depot scrubs a second after it opens, and then not for hours. A slow test had not done its damage by then.

**Fix.** The test opens the depot again after the damage. It is still the depot's own scrub that has to find it.
