# After a removal, an app could return to stale data

**Found by** the tester of the core, as a lead, and then shown by a test. An app that was not stateful had moved, was removed, and was deployed again. It started on the machine that it had left first. So did a scheduled job that took a service's place.

**Cause.** With no instances, all machines with data ranked alike.

**Fix.** The app's record has the machines that a removal or a job took it from, and placement prefers them.

A tester found two faults that this brought, and it was narrowed for each. The preference drew an instance away from the machine on which its hook had just run, so it now ends once the hook has a machine. And a dead machine's last word counted as an instance, so only machines in reach are listed.

**Cost.** A list of machines in the record. It is forgotten if the controllers' log is lost. Only a stateful app's homes outlast that.

**Tests.** `TestAnAppThatHadNoInstancesReturnsToItsLatestData`, `TestARedeployStartsWhereItsHookRanThoughItsFormerMachineReturns`, `TestADeadMachineIsNotWhereAnAppLastRan`.
