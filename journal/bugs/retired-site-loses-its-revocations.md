# Replacing a signer undid its revocations at a retired site

**Showed** to the tester of keys at 4.0. The site was added again, and its stolen machine ran the next secret.

**Cause.** Listing, checking and filing statements all passed over sites that were not in the charter, though their rolls are kept and return.

**Fix.** Each takes the retired sites too, and filing keeps the entry current that such a site returns with. So `keys` and `keys revoke` work on one.

**Test.** `TestARetiredSiteKeepsWhatIsRenewedForIt`.
