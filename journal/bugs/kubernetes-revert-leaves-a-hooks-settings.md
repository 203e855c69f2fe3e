# A revert leaves a failed release's content in a ConfigMap that is an upgrade hook

**Found** by a tester of the Kubernetes fixes. **It is open.** A revert runs only rollback hooks, so the good release's pods read the failed one's settings.

**Why it stays.** Helm 4.2 does the same: after `install`, `upgrade` and `rollback` on a real API server, such a ConfigMap had the upgrade's content, and a plain one did not. Charts rely on that to keep a password or a schema's version in step with a migration that no rollback undoes. Adding `pre-rollback` to the hook restores it.

**Test.** `TestKnownBugsOfAKubernetesRollout`: `hook-settings`.

**Since then,** [the runtime has been rewritten](../kubernetes-plan.md), which says what became of all that is left open here.
