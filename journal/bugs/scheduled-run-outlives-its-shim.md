# Two runs of a scheduled job overlapped once its agent and shim were killed

**Showed** to a tester, who killed both. The next run began on another machine after the timeout.

**Cause.** The controller counts on the shim to keep that timeout, and nothing tied the run to the shim.

**Fix.** The shim holds a pipe for each of the run's process groups. When the shim dies, the kernel closes it, and kills the group.

**Cost.** A scheduled run whose shim is killed gets no grace period. A process that has begun a group of its own in the shim's last second lives until the agent returns.

**Test.** `TestAScheduledRunEndsWithItsShimWithNoAgent`.
