# An agent tried an older upgrade of Lodestar

**Seen.** In seed 70032894 an agent took upgrade 1 after 4.

**Cause.** An old disk brought back the record of an upgrade's instance, and the agent adopted it like any survivor. When the program's state was then damaged, it pursued that instance, and so began a trial with no permit.

**Fix.** The instance survives a restart only if its program runs or has just failed. Otherwise the agent asks again.

**Cost.** An agent that restarts while it waits for the controllers' upgrade begins its deadline again.

**Test.** `TestAnUpgradeThatAnOldDiskBringsBackIsNotTriedUnasked`.
