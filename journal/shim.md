# A shim for each instance

## The problem
Up to 7496711 the agent started each command itself, with a file for its output. Real software showed what that cannot do:

- A wrapper script ended at its stop signal, and the agent then killed the server under it with no grace. A daemon outlived `remove`.
- `echo >/dev/stderr` opened the log file anew, and emptied it.
- A log grew without bound where holes cannot be punched, and a full disk broke a container's output for good.
- `RLIMIT_DATA` counts address space, so 100 idle threads failed under 512 MiB. The shell that set it dropped variables with dots.
- A hook that ended after an agent's restart had an unknown outcome.

Each had a patch of its own. All have one cause: nothing that outlives the agent was the app's parent.

## Options
| Option | Verdict |
|---|---|
| No parent, as at 7496711 | No memory, and 1 GB of output took 1.6 to 1.8 s. It has the faults above |
| A control group for each instance, to find its processes | Not built. It needs root, and does nothing for output or exit statuses |
| A PID namespace | Not built. It needs root too, and the numbers in an app's pid files would mean nothing outside |
| A shim that is a subreaper | Chosen. It holds 3.5 MB private and 5 MB resident, and 1 GB of output took 2.0 to 2.5 s |

Each figure is from three runs under `lab up` on a shared 32-core machine, with `yes | head` as the app, and `RssAnon` and `RssFile` after 10 s.
The shim had been rejected on the agent's 7 MB. It takes half that because it begins in a package's `init`, before most others have run.
It was 18 MB resident until it let go of its program's pages, as an agent does. Containers no longer keep a runc process, which took 2.6 MB.

## Decisions
- **Who gets the stop signal.** Sending it to every descendant looked simplest. PostgreSQL's children each have a session, and take `SIGINT` as
  "cancel" or "checkpoint". So it goes to the first process's group, and to each orphan as the shim inherits it.
- **When an exit is not the end.** If any leftover kept an instance alive, an app that started `ssh-agent` would never be restarted. So only
  status 0 within 90 s counts as going into the background, which is how long systemd waits for a forking service by default.
- **The record still names the app's own process**, and the shim under a new key. An agent that goes back to 7496711 then adopts and stops the app as it always did.
  Both directions were run with the released program, for a process and a container.
- **A check's shim runs inside the container.** The kernel gives an orphan only to a subreaper in its own PID namespace. Making the shim process 1
  would break images whose init must be that. So the agent's program is mounted read-only, with its libraries if it has any.
- **Groups on version 2 are under `/lodestar`.** A group that divides its memory can hold no process, so systemd could not start the agent again in its own.
  The first run on version 2, under QEMU, found that containers read the machine's limits for want of a cgroup namespace.
- **The user is `lodestar-APP`.** Under the app's bare name, a deployer could choose one that sudo or cron trusts.
- **`$(NAME)` in commands is only for Lodestar's variables.** With any from `env`, a shell's `$(hostname)` in a spec that worked would change its meaning.
- **Python's bytecode is not rescued.** Giving each source the time that its `.pyc` names would make it load, and would make a stale one run as well. `deploy` says what to do.

## Its memory
By release 3.0's first builds a shim held 4.1 MB private. The goal for small sites was 1 MB. It holds [1.4](../docs/figures.md#memory-of-a-site).

| Step | MB |
|---|--:|
| Before | 4.1 |
| No `net/http`, `regexp` or `net/url` among its imports | 3.3 |
| No `runtime/debug` either, and no collection until 768 kB have been allocated | 1.4 |
| A Go program that only waits for a signal, for comparison | 0.5 |

- **Imports decide when its `init` runs.** Go initialises the ready package whose path sorts first. Whatever sorts after `regexp` lets nearly the whole program go before it.
  That allocated 1.7 MB, and now 0.3. Nothing in the language says so, and a test watches the figure.
- **The first collection costs about 1 MB** of the runtime's own tables, more than a quiet shim ever allocates. `GOGC=off` also ends the forced one every two minutes.
  A limit alone was rejected: set low it may thrash, and set high a busy shim fills it.
- **Not built:** a second, tiny program, which every upgrade and container would have to carry; and one shim for all instances, since a subreaper cannot tell whose an orphan was.

## What it costs
If a shim is killed, its app is ended and started again. Its processes are then found by session, by `LODESTAR_INSTANCE`,
and by [a mark that a daemon keeps](bugs/daemon-outlives-its-shim.md). Without a control group, memory is measured once a second, by reading all of `/proc`.
