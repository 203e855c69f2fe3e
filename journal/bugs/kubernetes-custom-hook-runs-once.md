# A hook of a custom kind ran once, and never again

**Found by** comparing with Helm on one API server. Three upgrades took one backup, and all succeeded.

**Cause.** Only a Job or a Pod was made anew. Any other hook was applied over the last, and kept its finished status.

**Fix.** A custom hook is deleted first, if its policy is `before-hook-creation`, none, or `hook-succeeded`, which leaves a snapshot. Its claims stay. One that owns a workload is waited for, since it is either at work or a database, and Helm would delete both.

**Cost.** A database that is an upgrade's hook needs `helm.sh/resource-policy: keep`, as it in effect does under Helm.

**Test.** `TestWhichHooksMakeWayForTheNext/policies` and `/workflow`.
