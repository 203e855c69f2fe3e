# Undoing a chart's removal overwrote its password, and ran its install Job

**Found by** a tester of containers and Kubernetes.

**How it showed.** `rollback --change` of a prune counted as an install. The kept claim met a password that had never been in force.

**Cause.** A removal forgot that the app had been installed.

**Fix.** The inventory notes that a version had served. Until a purge, a Secret that is only an install hook keeps its values, also in a plain deploy, and a rollback leaves out the install-only Jobs. Hooks that also run for upgrades do run, since they may complete objects that were deleted.

**Cost.** To change such a password, purge, or make it an upgrade hook too.

**Test.** `TestWhatTheWayBackNeeds`: `undone`.
