# An app that became stateful left its data during an agent's restart

**Found by** the tester of the core, on real processes. The deploy that added `stateful: true` came while the app's agent was down for five seconds. The replica's home became another machine, with no data, for good.

**Cause.** A home was the best machine in reach at that moment.

**Fix.** While an app becomes stateful, no home is chosen if a machine that may run it, or on which its job last succeeded, has been silent for less than a reboot takes.

**What that left.** After 130 s the machine was given up, so a reboot of three minutes still stranded the data. So did a hook, while which the last good release was healed elsewhere, and a deploy after a removal.

**Second fix.** The rollout waits until the machine returns or is retired, and status names it. The last good release is not healed meanwhile. The 130 s remain only where other instances had taken over before the deploy.

**Cost.** An app whose machine dies just as it becomes stateful is down until someone retires that.

**Tests.** `cluster/away_test.go`, `TestAnAppThatBecomesStatefulWaitsForItsDataHoweverLong`.
