# A plain deployer could let a privileged version begin

**Found by** a tester of the fixes, by reading `rollout resume`, `promote`, `waive` and `break-freeze`.

**Cause.** They checked the caller's role, and not the version whose wait they end.

**Fix.** `permitStart` asks for the rights that deploying that version takes. It applies from level 3, since below that an older replica would apply the order differently.

**Cost.** A token that gives these orders for a privileged app needs `--privileged`.

**Tests.** `TestNoOrderLetsAPrivilegedDeployBeginWithoutThePermission`.
