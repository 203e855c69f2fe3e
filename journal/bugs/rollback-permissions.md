# A rollback was a way round two permissions

**Showed as** `rollback-is-no-way-to-urgent`, and as a limit in the manual: any deployer could roll back to a root container.

**Cause.** A rollback needed no `--urgent` if the cluster *might* hold its release, which includes one still waiting on the ground. It also lent its priority to any required release before it. Only deploys were checked for `--privileged`.

**Fix.** `Ledger.permit` decides both, on the state to which the command is applied. A rollback that would hasten bytes is routine on that cluster, or refused if it asked for urgent in so many words. Refusing it always was rejected: the release has most often arrived, and its report has not. Before the ledger is raised the proposer applies the same rule, to the whole submission.

**Cost.** A plain deployer's rollback to a release that is not yet reported travels as routine. `--to last-good` and `queue cancel` still need no privilege, since they keep what already runs.

**Tests.** `TestARollbackSendsNoBytesAsUrgentWithoutThePermission`, `TestARollbackToAPrivilegedSpecNeedsThePermission`. `TestRootContainersAndKubernetesAppsNeedAPermission` asserted the hole, and now asserts the refusal.
