# A command that had exited was proven

**Found** by reading, in the search for the cause of [a test's chance failure](tests-race-an-exit-against-min-healthy.md). With real processes, `trap "" TERM; sleep 600 & exit 1` was then shown as `running`, 1/1, and so became the last good release.

**Cause.** The agent heard of an exit only when every process was gone and the instance's files were removed. A helper that outlasts its stop signal has `stop.grace`, which by default is as long as `minHealthy`. Meanwhile an instance with no check counted as healthy. A slow disk could delay the news as much.

**Fix.** The shim tells the agent at once that the command has ended, and after that nothing proves the instance. The same release now fails with `exited 3 times`.

**Left.** An agent that restarts within that grace, or earlier in the trial, has no pipe to the shim, and still hears only of the last process's end.

**Tests.** `TestAnInstanceWhoseCommandHasEndedIsNotProven`, `TestACommandsEndIsToldWhileItsHelperOutlastsTheStopSignal`.

**Cost.** One more message from a shim for each exit. No stored format changes.
