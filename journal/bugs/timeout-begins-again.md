# An agent's restart gave a hook its whole timeout again

**Showed** to the second tester of the core: a job of 15 minutes passed under a timeout of 10.

**Cause.** The agent that adopted it did not know how long it had run.

**Fix.** A survivor comes with the age of its shim, by the kernel's clock since the boot.

**Cost.** Time in which the machine was frozen counts, if the agent also restarts. A hook that ends while no agent runs keeps its outcome.

**Tests.** `TestAHooksTimeoutOutlastsItsAgent`, `TestASurvivorKnowsItsAge`.
