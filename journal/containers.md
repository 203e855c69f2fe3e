# Containers as supervised processes

Containers are now started detached, under [a shim](shim.md).

## The problem
A container needs all that a process does: to outlive its agent, be adopted, checked, logged and stopped. It also needs a root file system,
and the promise that files are checked before each start has to cover that, not only the archive that it came from.

## Who watches it
| Option | Why not, or why |
|---|---|
| containerd or podman | Another daemon and image store on 8,000 machines, beside the store that patches need |
| `runc run --detach` | No extra process, but the exit status goes to a subreaper. As one, the agent would also inherit every orphan of every plain app |
| `runc run` in the foreground | Chosen. It passes on signals, output and the status, so the process runtime supervises it unchanged, through a `Launcher` of three methods |

Only the last was built. It costs a runc process for each container. If that process is killed the container lives on unheard, so every exit, and every record
that the next agent drops, is followed by `runc delete --force`. `runc exec` has the same trap: killing it leaves a hung health command running, so the command itself is killed.

## The root file system
Measured on a real image of 73 MB (274 MB in 8,200 entries), three runs, on a shared 32-core machine:

| Before each start | Time | Disk |
|---|---|---|
| Unpack afresh | 1.6 to 2.0 s | A copy for each instance and hook |
| Hash the unpacked tree against its fingerprint, and put an overlay on it | 0.20 to 0.24 s | One copy |

The second was kept. The archive's own files are deleted once unpacked, since the chunks can make them again. A read-only root would need no overlay, but most images write somewhere.
The overlay is mounted from a thread with its own mount namespace, which then forks runc and ends. The mount goes when runc does, so no crash leaves one to clean up.

## Unpacking
`os.Root` refuses absolute links, and images are full of them (`/var/run` to `/run`). So each entry's parent is resolved as if the root were `/`, and its last name is never followed.
An opaque whiteout may come after its own layer's files, so a layer remembers what it added. Extended attributes are dropped, because `trusted.overlay.*` would steer the overlay.

## Root
Most images name no user. Running those as `nobody` breaks the ones that expect root, and `user: root` is the way out. A user namespace would let them
run unchanged and unprivileged, and is the better end state. It was not built: the data directory is shared with the process runtime and would need mapped owners.

## Whose fault
An error from `Prepare` blames the machine, and the rollout waits for it to mend. A bad image would so wait for ever. Its problem is kept, and reported by the start, which fails the generation.
Only errors such as a full disk blame the machine. `deploy` reads the image first anyway, since the cluster's answer costs a round trip.
