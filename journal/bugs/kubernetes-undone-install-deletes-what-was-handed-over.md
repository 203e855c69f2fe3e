# Taking back a first install deleted what the crew had handed over

**Found by** a tester of containers and Kubernetes.

**How it showed.** `rollback --change` and `queue cancel` of a first install deleted the crew's Deployment.

**Cause.** Both reached the site as a plain removal.

**Fix.** The ledger marks such a removal with `Ties.GivesBack`, and the site undoes the install as it does a failed one.

**Cost.** A `pre-delete` hook that fails does not hold such a removal up.

**Test.** `TestOnlyARemovalThatTakesAnInstallBackGivesBack`, `TestARemovalThatTakesAnInstallBackUndoesIt`.
