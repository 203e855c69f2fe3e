# Apps that outlive their agent

## The problem
An agent must be able to crash or be upgraded without touching its apps, keep their logs bounded, and stay small. Apps must not run as root.

## Logs
| Option | Why not, or why |
|---|---|
| A pipe to the agent | The app blocks, or dies of `SIGPIPE`, while the agent is away |
| A small supervisor per instance | It would keep exit statuses too, but this program takes about 7 MB of private memory each time it starts |
| A file, copied and truncated | Loses the lines written between the copy and the truncation |
| A file whose old end is freed by punching a hole | Chosen. The app needs no help, and lines are counted before they go, so a tail says how many were dropped |

Only the last was built. Its costs: no bound while the agent is down, and no exit status for an adopted process, so a hook that ends after
an agent's restart is `unknown`.

## Private directories
A root agent whose data is under `/root` or a `mktemp -d` directory would start apps that cannot reach their own files. Passing the directories
as descriptors fails any program that resolves its own path. Opening up the parents changes permissions that are not ours. Running as root is
the wrong default. So such apps start from one thread with a private mount namespace, in which the closed directory holds only the way to the agent's
`apps`. Paths are the same inside and out.

The first real app tried, a Python server, still failed: the agent's `PATH` began with a folder under `/root`. Such folders are now left out.

## Limits
Control groups would be exact, but need a delegated v2 hierarchy, which the development machine lacked, so that code could not have been tested.
`RLIMIT_DATA` and CPU affinity need no privileges and hold while the agent is away. They are per process, and whole cores.
