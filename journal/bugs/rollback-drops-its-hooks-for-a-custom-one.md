# A rollback skipped its down migration in silence, because of a custom hook

**Found** by the tester of the fixes to hooks, volumes and `convert`.

**Showed.** A rollback said `running` with no hook run, if a custom hook with no policy was 4.0's, or the upgrade's Backup still said InProgress. A hotfix on the first chart failed, with advice to edit a chart that it does not use. All worked under 4.0.

**Cause.** The new refusal to delete such a hook, and the new wait for one, both met the rule that a rollback goes on without its hooks.

**Fix.** `remakes` has a rollback or a hotfix update that object in place. `hasOutwaited` ends a rollback's wait for custom hooks after half of its patience.

**Cost.** An operator that acts only on a new object does nothing for the one updated in place. A down migration may run beside a slow backup, as with Helm.

**Tests.** `TestARollbackRunsItsHooksPastACustomOneThatItMayNotDelete` and `TestAHotfixUpdatesAnEarlierReleasesHookInPlace`.
