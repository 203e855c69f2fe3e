# A damaged record kept an agent from starting

**Showed.** In a fault run, bits flipped in an agent's `owner` file and in an instance's record. The agent then refused its own data as another machine's.

**Cause.** With no owner file it looks for the machine's name in the records, and did not check their sums.

**Fix.** Only a whole record that names both a cluster and a machine counts.

**Tests.** `TestADamagedRecordNamesNoMachine`, `TestOnlyAWholeRecordMakesAnAgentsDataAStrangers`.
