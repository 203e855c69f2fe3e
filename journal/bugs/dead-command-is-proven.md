# A command that had exited was proven

**Found** by reading, in the search for the cause of [a test's chance failure](tests-race-an-exit-against-min-healthy.md). With real processes, `trap "" TERM; sleep 600 & exit 1` was then shown as `running`, 1/1, and so became the last good release.

**Cause.** The agent heard of an exit only when every process was gone and the instance's files were removed. A helper that outlasts its stop signal has `stop.grace`, which by default is as long as `minHealthy`. Meanwhile an instance with no check counted as healthy. A slow disk could delay the news as much.

**Fix.** The shim tells the agent at once that the command has ended, and after that nothing proves the instance. The same release now fails with `exited 3 times`.

**The fix's tester broke it** with a restart of the agent, which then has no pipe to the shim. The shim now also leaves an empty file, and an agent looks for that ten times in each `minHealthy` of an instance that it has adopted (`TestACommandsEndIsToldToTheNextAgentToo`). [Status had its own bug](dead-command-counts-as-healthy.md).

**Tests.** `TestAnInstanceWhoseCommandHasEndedIsNotProven`, `TestACommandsEndIsToldWhileItsHelperOutlastsTheStopSignal`.

**Cost.** One more message from a shim for each exit. One empty file for each, and that look for as long as an adopted instance lives.
