# A rollback did not restore a field that a later release had dropped

**Found** by the tester of the third pass (find 5): one release set a key of a handed-over ConfigMap, the next dropped it, and the object was given back without it.

**Cause.** Only the fields of the last apply were restored. The API server forgets who had a dropped one. Restoring every missing field was tried, and undid others' removals.

**Fix.** Before each version is applied, the fields that the app then has are added to a set in the Secret with the copy. Those that the copy has, and that nobody else has set since, are restored in the same write as the rest. If the server finds that invalid, the rest is restored without them, and the log says so. The tester of this fix (find 6) showed that a list came back over items that someone had added since, so one that has any is now left.

**Cost.** For each handed-over object, one more read in each rollout, and a write when the set grows. The Secret has a second key.

**Test.** `TestARollbackRestoresAFieldThatALaterReleaseDropped`.
