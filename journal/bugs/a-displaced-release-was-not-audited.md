# A release that newer deploys displaced went with no entry in the audit log

**Showed** in a fault run, whose checker looked for the entry.

**Cause.** Only the command that ends releases by their age wrote one.

**Fix.** The ledger notes each release that leaves an app's latest. The leader's next look audits those that nothing keeps any more.

**Cost.** The entry can be half an hour late. A release that had left the latest under 3.0 gets none.

**Test.** `TestEachReleaseThatGoesIsAuditedOnce`.
