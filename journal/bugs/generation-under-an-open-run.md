# A generation began while a scheduled run was open

**Found by** the tester of the controller's fixes, with an agent down for some seconds. The job was called `removed` while its run went on, and after a new deploy two runs overlapped.

**Cause.** A waiting generation looked for open hooks only on the machines in reach, and an intent can begin in the log entry that records it, before the run is followed.

**Fix.** It also waits while the keepers hold an open run.

**Cost.** If the run's machine is dead, a deploy or removal waits for the run's timeout, or for that machine to be retired.

**Test.** `TestAGenerationWaitsForARunWhoseAgentIsDown`.
