# A plain removal deleted a StatefulSet's claims

**Found by** reading the manual, and shown by a tester of suspected bugs.

**How it showed.** `remove` said "keeping its data", and the claim of a set with `whenDeleted: Delete` was deleted.

**Cause.** `deleteSafely` skipped `detachClaims` in a removal.

**Fix.** Only a purge skips it, and `--dry-run` says so.

**Cost.** None.

**Test.** `TestWhatTheWayBackNeeds`: `removed`.
