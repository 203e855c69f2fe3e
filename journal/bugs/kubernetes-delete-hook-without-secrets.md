# A delete hook blocked an app for good, without the right to Secrets

**Found by** a tester of clients and connectors.

**How it showed.** The release failed at its deadline, and no removal ever ended.

**Cause.** The inventory listed the hooks' Secret before it could be read, and nothing got past the refusal.

**Fix.** It is listed only if it can be made. One that is listed already, and cannot be read, is let go.

**Cost.** None.

**Test.** `TestAnAccountWithFewRights`: `secretless`.
