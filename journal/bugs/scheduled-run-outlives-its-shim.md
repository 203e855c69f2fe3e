# Two runs of a scheduled job overlapped once its agent and shim were killed

**Showed** to a tester, who killed both. The next run began on another machine after the timeout.

**Cause.** The controller counts on the shim to keep that timeout, and nothing tied the run to the shim.

**Fix.** The shim holds a pipe for each of the run's process groups. When the shim dies, the kernel closes it, and kills the group.

**Cost.** A scheduled run whose shim is killed gets no grace period. A process that has begun a group of its own in the shim's last second lives until the agent returns.

**Test.** `TestAScheduledRunEndsWithItsShimWithNoAgent`.

**That last second stays open (row 105).** The plan was a process namespace for each run, with the shim as its first process. It was not built, since it breaks plain use to mend two kills at once. Every run would get the same process ids, so a job that checks the id in its last run's lock file would find itself, and never work again. A job could not signal its app's service either, as one that rotates logs does. It would also need root, or a user namespace.

A filter that makes `setsid` and `setpgid` wait until the shim has tied the new group would be exact, and change no ids. The shim's own fork calls `setsid` while it holds Go's scheduler, so that needs care. It was not tried.
