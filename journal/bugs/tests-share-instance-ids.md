# Two runs of the process runtime's tests shared instance IDs

**Showed as** `TestInstancesOutliveTheAgentAndAreAdopted` failing only beside a second copy of itself.

**Cause.** An instance's strays and control group are found by its ID, across the whole machine. An agent draws its IDs, but the tests used fixed ones, so one run ended the other's processes.

**Fix.** Each run of the tests adds a random ending to its IDs.
