# Taking back a first install deleted what the crew had handed over

**Found by** a tester of containers and Kubernetes.

**How it showed.** `rollback --change` and `queue cancel` of a first install deleted the crew's Deployment.

**Cause.** Both reached the site as a plain removal.

**Fix.** The ledger marks such a removal with `Ties.GivesBack`, and the site then gives back what was handed over. So it does when a rollback or a revert leads to another runtime. The hooks are still a removal's, so a last backup that fails holds it up.

**Cost.** None.

**Test.** `TestOnlyARemovalThatTakesAnInstallBackGivesBack`, `TestEachWayBackOutOfKubernetesGivesBack`, `TestWhatTheWayBackNeeds`: `backup`.
