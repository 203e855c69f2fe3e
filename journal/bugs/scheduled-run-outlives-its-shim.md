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
| **A filter that makes `setsid` and `setpgid` wait until the shim has tied the group** | Built. It needs no root and changes no id. With the shim gone, those calls fail |

Three things needed care.

- **The first process.** Go forks with `vfork`, and holds its processor until the child has run its program. The child's own `setsid` waits for the shim. So the shim takes a second processor, and no collection may begin meanwhile: a shim that forwards now turns its collector on after the fork. 2,000 starts, eight at a time on three cores at a load of 70, half of them forwarding and all with 1.4 MB of environment, had no hang.
- **A call that has been let go and not yet made.** Its process could move to a group whose pipe has closed, from one whose pipe has not. So each group has two pipes, at low and at high file numbers, and every group is killed twice over. This is by reasoning: no test can stop a dying process between two files.
- **Containers never ended with their shim,** which nobody had tried. The first process of a PID namespace ignores SIGKILL unless the kernel can see that it came from outside, and a pipe's signal names no sender. A container has ids of its own already, and its agent has root. So its shim is the first process of a namespace around it, and needs no pipes.

| Medians at a load of 70 | A hook | A scheduled run |
|---|--:|--:|
| From the shim's start to its end, for `true` (300 each) | 11 ms | 40 ms |
| One `setpgid` (5 times 10,000) | under 1 µs | 60 µs |
| Any other call, from `dd bs=1` (5 times 4 million) | 172 ns | 195 ns |
| The shim's private memory | 1.0 MB | 1.3 MB |

**What is left.** A run whose shim is killed gets no grace period. A signal whose handler lacks `SA_RESTART` can interrupt those 60 µs. Linux allows one listener, so inside a container that has one, the shim only looks once a second. A run that makes a PID namespace of its own has a first process that ignores the pipe. The last two are among the limits.

**Tests.** `TestAGroupThatHasJustBegunEndsWithTheShim` (all five cases fail without the filter), `TestAScheduledContainerEndsWithItsShimWithNoAgent`, and `TestAScheduledRunEndsWithItsShimWithNoAgent`, which also runs without root.
