# A command that had exited counted as healthy

**Found by** the tester of the agent's fixes, on real processes. 15 s after a proven command had exited with status 1, its cluster said `running`, 1/1. A helper ignored the stop signal, and `stop.grace` was 60 s.

**Cause.** The news of a command's end only stopped its proof. Until the last process was gone, the instance kept its phase, so it counted for status, for `needs` and for `maxUnavailable`, and its address stayed published. There was no such news at all if the shim had been signalled or killed, or for an instance that 7496711 had started.

**Fix.** From that news on, the agent reports the slot as it does for any instance that is being stopped: busy, with nothing running. The shim also sends it after a stop if processes are left, and the agent gives it before it ends those of an instance with no shim. The tester's script now shows `down`, 0/1.

**Tests.** `TestAnInstanceWhoseCommandHasEndedIsReportedAsGone`, `TestACommandsEndIsToldIfItsShimIsSignalled`.

**Cost.** One message and one empty file for a stop that leaves helpers. An agent that has adopted an instance hears up to 10 s late.
