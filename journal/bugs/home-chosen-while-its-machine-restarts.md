# An app that became stateful left its data during an agent's restart

**Found by** the tester of the core, on real processes. The deploy that added `stateful: true` came while the app's agent was down for five seconds. The replica's home became another machine, with no data, for good.

**Cause.** A home was the best machine in reach at that moment.

**Fix.** While an app becomes stateful, no home is chosen if a machine that may run it, or on which its job last succeeded, has been silent for less than a reboot takes.

**Cost.** Such a deploy can wait 130 s. After that the machine is given up, as it would have been before the app was stateful.

**Tests.** `cluster/away_test.go`.
