# A machine that was cut off restarted an older generation

**Found by** drawn seeds, and on real processes by a tester of the manual's limits. Generation 1 started after the migration and the instances of generation 2.

**Cause.** With no controller in reach, an agent restarted a crashed instance unless some machine told it of a newer generation. Silence counted as no.

**Fix.** It needs the keepers that it has not heard to be fewer than a write quorum, and asks again until they are. A cluster's only machine needs nobody, since nothing newer can have run elsewhere.

**Cost.** While every controller is down, a crashed instance stays down on a cluster of several machines that have no `machineAddresses`, or whose one controller is its only keeper. So does one on a machine that is cut off, whose stateless replica is replaced elsewhere. Recovery from a power cut is as before.

**Tests.** `TestAMachineThatIsCutOffRestartsNothingOlder`, `TestAMachineRestartsUnaskedOnceItCanRuleOutANewerGeneration`. The simulator's checkers no longer excuse such a start.
