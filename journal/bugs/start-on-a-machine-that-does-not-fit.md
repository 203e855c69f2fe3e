# Starts on machines that did not fit

**Seen.** A stateful replica started on a home without the spec's labels, or took another app's fixed port. A container's upgrade failed because the one machine with `runc` was rebooting. A drain took a machine's agent back to the installed program. Cases: `stateful-replica-needs-its-labels`, `stateful-app-needs-its-machine-labels`, `stateful-upgrade-respects-a-taken-port`, `rollout-waits-for-the-machine-that-has-the-runtime`, `drained-machine-keeps-its-upgrade`.

**Cause.** Homes bypassed `eligible`. A machine without the runtime was tried if none *in reach* had it. `eligible` treated Lodestar's own program like any app.

**Fix.** `misfit` is the one test of labels and port, for placement and for a replica's permit. A generation that a home cannot take fails before its hook, and says which machine and why; moving the replica would leave its data. An absent machine that has the runtime, or may, is waited for. Drained and retired machines keep up with Lodestar's upgrades.

**Cost.** A rollout waits for a machine that has the runtime, or has not been heard, until that returns or is retired.

**Tests.** `TestGenerationFailsIfAReplicasHomeCannotTakeIt`, `TestHomeThatWasAwayStartsNothingThatItsLabelsForbid`, `TestRolloutWaitsForTheMachineThatHasItsRuntime`, `TestMachineOutOfServiceKeepsLodestarsUpgrade`.
