# A migration ran for a release that the account could not apply

**Found by** a tester of clients and connectors.

**How it showed.** The release had a LimitRange, which the account could only read. The old code stayed on the new schema.

**Cause.** `vetObject` dropped the dry run's 403.

**Fix.** A refusal for rights fails the release before its first write.

**Cost.** A release cannot grant the agent a right that it needs itself.

**Test.** `TestAnAccountWithFewRights`: `unwritable`.
