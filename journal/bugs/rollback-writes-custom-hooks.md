# A rollback wrote an upgrade's custom hook, and other hooks were passed over

**Found** by a tester (`presumed` 6, 8, 10 and 13).

**Showed.** A rollback wrote a Migration's old spec, so its operator migrated down. An immutable Backup failed the rollback. An invalid custom hook was refused only after the migration. A ConfigMap that is a hook kept a dead machine's registry.

**Cause.** `restoreHook` took all but Jobs and Pods for settings. `vetAlone` tried a creation only for those two. `redirectStanding` looked only at hooks with a `spec`.

**Fix.** Going back restores a custom hook only if the app depends on it, and goes on past a refusal. The other two cover the kinds that they missed.

**Cost.** None.

**Test.** `TestGoingBackRestoresOnlyTheCustomHooksThatTheAppNeeds`, `TestAnInvalidCustomHookIsRefusedBeforeAnythingRuns` and `TestAHooksConfigMapFollowsTheRegistry`.
