# An app that was deployed again after a removal started on older data

**Found by** a reader of the journal, and shown by a tester. The machine with the latest data was rebooting, and the app stayed on another for good.

**Cause.** Placement ranked only the machines in reach. A running app waits out a reboot, and a removed one had no instance to wait for.

**Fix.** The first deploy after a removal waits out a reboot of a machine that may have later data. An app that is not stateful must survive the loss of a machine, so it then starts elsewhere, and its status names that machine.

**Cost.** Such a deploy can begin five minutes later.

**Tests.** `TestARedeployWaitsOutARebootOfItsLatestDataOrSaysThatItStartedWithout`.
