# Of several overrides out of contact, only the last was audited

**Found by** a tester of sites.

**Cause.** The keepers and the reports have room for one override.

**Fix.** The one that is replaced joins the crew's actions, under its time. The ground notes that time for each override that it audits, so it audits none twice.

**Cost.** An override that a ground of 3.0 audited can be entered again.

**Tests.** `TestEachOverrideIsReported`, `TestAnOverrideIsAuditedOnce`.
