# A revert pruned a role that a running hook had through someone else's binding

**Found by** reading the journal of the Kubernetes planner.

**How it showed.** A migration hook outlived its failed release. The revert deleted a role that reached the hook by the crew's binding, or by aggregation.

**Cause.** `grants` followed only the bindings in the app's inventory.

**Fix.** It lists all bindings, and follows aggregation at any remove. Without the right to list them, it keeps the app's roles until the hook ends.

**Cost.** Up to three lists for each check, while a hook runs and a role is due to be pruned.

**Test.** `TestARevertLeavesARunningHookItsRights`: `indirect`.
