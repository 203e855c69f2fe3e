# Two runs of a scheduled job overlapped once its agent and shim were killed

**Showed** to a tester, who killed both. The next run began on another machine after the timeout.

**Cause.** The controller counts on the shim to keep that timeout, and nothing tied the run to the shim.

**First fix.** The shim holds a pipe for each of the run's process groups. When the shim dies, the kernel closes it, and kills the group. It looked for new groups once a second, so one that had just begun lived until the agent returned (row 105).

## Groups that have just begun

| Option | Verdict |
|---|---|
| A PID namespace for each run, with the shim first | Not for processes. Every run would get the same ids, so one that checks its last run's lock file would find itself. It could not signal its service. It needs root or a user namespace |
| The next run waits | That is `onSilence: wait`. As a default it stops a job for as long as a machine is dead |
| `PTRACE_O_EXITKILL` | It stops the job at each signal, and bars a debugger |
| A seccomp filter that answers `setsid` with a false success | `timeout` would then kill its whole script |
| A seccomp filter that makes `setsid` and `setpgid` wait until the shim has tied the group | Built, in fce03e53, and taken out. It is exact, but it breaks sound jobs |
| **A guard: a second process, which kills by the run's marks once the shim has gone** | Built. It needs no root, and the job sees nothing of it |

**Why the filter failed.** It passed five ways of beginning a group and killing the shim at once, and cost 60 µs for each such call. But a signal whose handler lacks `SA_RESTART` interrupts that wait, and no program tries `setpgid` again. I had noted that and guessed that it was rare. A tester's Python job with a handler for SIGCHLD, which put each child in a group, failed in 7 to 34 of 300 calls, and in none of 900 once the filter had gone. `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` covers only the time after the listener has taken the call. The filter also needed a second processor and no collection during Go's `vfork`.

**The guard** waits on the shim's pidfd, and does nothing if the shim left an outcome. Otherwise it finds processes as an agent does, by their limit on file locks or their environment. Its name has no `lodestar` in it, so `pkill` of that leaves it. It holds 2.5 MB private while a run lasts, and a search of 670 processes took under 0.08 processor seconds.

**Containers never ended with their shim,** which nobody had tried. The first process of a PID namespace ignores SIGKILL unless the kernel can see that it came from outside, and a pipe's signal names no sender. A container has ids of its own already, and its agent has root. So its shim is the first process of a namespace around it, which is exact, and it needs no pipes and no guard.

**What is left.** A run whose shim is killed gets no grace period. If its agent, shim and guard are all killed, only the pipes remain, and those miss a group under a second old. No process of Lodestar's is then left to act, and each way to have the kernel do it harms sound jobs. So that is among the limits.

**Tests.** `TestAGroupThatHasJustBegunEndsWithItsShimWithNoAgent` and its `TestLimit…`, which also run without root, `TestAScheduledContainerEndsWithItsShimWithNoAgent`, and `TestAScheduledRunHasNoFilterThatAHookLacks`.
