# The loss of a machine rolled a Kubernetes upgrade back, and ran its hooks twice

**Found** by the third tester of the clients (find 9), and by the rehearsal of CI under a stall. The machine that applied an upgrade died before the proof. Another applied the release before, with its rollback hooks, and then the upgrade again, with its migration.

**Cause.** While a version is unproven, a lost replica comes back with the last good one. But a Kubernetes app's one instance is the whole app. A hold and a machine that returned led to the same start.

**Fix.** While a generation's own version may start, and both run in Kubernetes, no start of the last good one is ordered or permitted. Such a version is not suspected of bringing its machines down, since its objects run whichever machine follows them.

**Cost.** If the machine is lost under a hold in mid-rollout, nobody follows the app until the hold is lifted. If the instance of the last good version ends in a rollout or a held failure, status counts none, although its pods may run.

**Tests.** `TestTheLossOfAMachineTurnsNoRolloutBackOutside`, `TestAHoldTurnsNoRolloutBackOutside`, `TestAMachineThatReturnsTurnsNoRolloutBackOutside`.
