# A cancellation's failed hook made a later rollback skip a good release

**Found by** a tester of the ledger. v2 ran, v3 was cancelled, and the cancellation's hook failed once. After v4, a rollback installed v1.

**Cause.** The cancellation had v2's release and spec, so v2 counted as failed, although it ran on.

**Fix.** A return to the cluster's good release that fails in its hook does not count against that release. Any other failure still does.

**Cost.** If that hook fails every time, so does each plain rollback, which touches no instance. `--to` gets past it.

**Test.** Four cases in `TestWhatARollbackOrACancellationReturnsTo`.
