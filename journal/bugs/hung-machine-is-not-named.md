# A rollout waited in silence for a machine whose disk hung

**Found by** a tester's reading, as a lead, and then shown on real processes with a frozen disk. The agent's session stayed up. Three rollouts stood still, with no note and no alert, and finished when the disk was thawed.

**Cause.** A machine that neither gets a release nor fails to is passed over after 30 minutes. That does nothing for a stateful app, or one that runs on every machine.

**Fix.** After the same time, status names such a machine if the rollout needs it, and the rollout counts as stuck, which raises an alert. Draining the machine lets it finish, or retiring it if it has a stateful replica. Going on without it unasked was rejected: it still runs the old release, and may only be slow.

**Tests.** `TestARolloutNamesAHungMachineThatItCannotPassOver`, `TestARolloutThatHasPassedOverAHungMachineIsNotStuck`.

**Cost.** A release that really takes 30 minutes to reach a machine raises the alert too. The note comes with the next report, up to an hour later.
