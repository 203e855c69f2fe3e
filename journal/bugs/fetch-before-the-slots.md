# A fetch was told that no machine had the data

**Seen.** Seed 70020055.

**Cause.** A request that waited for a machine went on as soon as that had answered its greeting, before the slots in the answer were read.

**Fix.** The slots are read first. It costs nothing.

**Test.** `TestRequestThatWaitedForAMachineFindsItsData`.
