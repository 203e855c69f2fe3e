# Apps that outlive their agent

Logs and memory limits have since moved to [a shim for each instance](shim.md).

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

## Keeping apps apart
At first all process apps ran as `nobody`, so one could read another's `/proc/PID/environ` and data. Under an agent that was not root they could read its keys.

| Option | Verdict |
|---|---|
| A user for each app | Chosen under root. It needs no kernel feature. The number is a hash of the name; a symbolic link records it, since a deployer could choose a name that collides |
| User and mount namespaces without root | Not built. Several distributions turn them off |
| Landlock | Chosen wherever a user is shared. It needs no privilege, and also bars tracing and `/proc/PID/environ` across apps |
| Landlock with a list of what may be read | Not built: interpreters and drivers live anywhere. Instead, every directory on the way to something hidden is allowed entry by entry |
| Landlock's limit on signals | Left off. A health command is in another domain than its instance, so `kill -0` would fail |

Three things were not obvious.

- Two apps can run one release, and a file that only its owner may read cannot have two owners. So each app now has its own copy.
- Go runs nothing between fork and exec, so the rules are put on a thread that then forks and ends. For that moment the thread is in the app's
  domain, and the app could trace it and read the agent's memory. The agent therefore makes itself undumpable.
- An upgrade of the agent leaves instances running as `nobody`. A hook under the new user would take the data from them, and if it failed they would
  stay without it. So a hook beside such an instance runs as `nobody` too, and the data changes hands at the next instance's start.

## Who may ask for root
A setting on each agent was rejected: nobody may be there to change it, and it cannot tell one deployer from another. The ground checks a permission. It sees
only the spec's text, so the agent refuses any name for user 0 but `root`. The check is made before the log, which may still hold older deploys that must apply as they did.
For Kubernetes, a namespace for each app with Pod Security would let deployers do without the permission. It would also move running apps away from their volumes, and was not built.
