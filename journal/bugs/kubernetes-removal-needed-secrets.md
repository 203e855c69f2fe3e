# A removal needed the right to read Secrets

**Found** by the first tests with accounts that the API server refuses.

**Cause.** A removal looked for its delete hooks in a Secret even if the app had none. With an account that may not read Secrets, it never ended.

**Fix.** It looks only if the inventory lists that Secret.

**Cost.** None.

**Tests.** `TestWhatIsDeletedAndWhatIsSpared`: `narrow`. `refused` shows that no 403 is taken for an object's absence.
