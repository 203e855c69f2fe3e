# A secret inside longer base64 left its machine in a log that release 2.0 had written

**Showed** to a developer who read the upgrade's path. It takes an instance of 2.0 that ends while no agent runs.

**Cause.** Such a log is masked as it is read, but only by an agent that has adopted the instance, and so has its secrets.

**Fix.** Before the record of an earlier agent's instance is deleted, its log is masked again with the secrets in that record.

**Cost.** That log is read once, if the app has secrets.

**Test.** `TestTheLogOfAnInstanceThatEndedWithNoAgentIsMaskedByThisReleasesRules`.
