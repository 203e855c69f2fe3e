# `apply --hotfix --break-freeze` ran the commit's migration in the freeze

**Found by** a tester of gates, with no fault. The new code waited out the freeze, so the old code served on the migrated schema.

**Cause.** Members that take no hotfix were given `BreakFreeze` whole.

**Fix.** With `--hotfix`, only members that have one break the freeze. Jobs, Files, first installs and removals wait.

**Cost.** None.

**Test.** `TestAHotfixOfACommitBreaksAFreezeOnlyForItsFixes`.
