# Testing everyday use on a machine

Real fleets were used, unless it says "read". Nothing was timed.

## Found, and fixed
| What | From a new fix? |
|---|---|
| After an upgrade from 25c844c, a saved job with `* * 1 * */7` stopped running, with no word. A rollback or a restart filled in an old generation's `env` | Yes |
| At level 2, such a file was refused, which stopped the whole `apply` | Yes |
| A submodule that was checked out under a stricter umask ran a job again | No |
| Read: the idle process of `lodestar-apps.service` maps libc, so `needrestart` would restart the unit, and stop every app, after an unattended update | Yes |
| Read: a receiver that hung or disconnected on one event got no later one | No |
| Read: `fetch` brought the start of a growing file and did not say so | Yes |
| Read: placement ignored processors, and the ground ignored its own memory | No |

## What a saved spec means
| Option | Verdict |
|---|---|
| Whatever the running program makes of it | As it was. Behaviour changes with no rollout, and no rollback undoes that |
| By the cluster's level | The same, at the moment of the raise |
| **The ground saves the meaning with the deploy, in `spec.Derived`** | It changes under a trial, shows among the changes, and can be rolled back |

The cost: `apply` calls an old generation unchanged, though a deploy of the same file would be read the new way.

`Derived` also carries the processors that a release is not built for. Letting the agent decline such a start was my first idea, but a release that fits no machine would then not fail at once. It is a preference, since a machine may emulate. `replicas: all` still needs `machines`.

## A receiver that gives no answer
A post that was sent whole and not answered may be the event's fault, so later alerts pass it. Treating that just as a refusal loses events: a frozen receiver may wake to an alert's second beginning, which drops its first. So events of the same alert wait until the receiver has taken another.

## What held
Worktrees under three umasks; a copy with no `.git`; a retired cluster with `artifacts`; changes of leader under a refused event; `apply` killed after 4 of 26 files; masks in wrapped base64; the last crash's log; `api` from another module; a container and a process on one new volume, in either order; six backups applied with their databases, each on another machine than its own.
Sixteen fixes were taken out or weakened in turn, eight of the author's and eight of mine, and a test failed each time.

## What stays
- A file that is pulled under a stricter umask than its clone's is a change. Nothing tells it from a key that was made 0600.
- A volume that 25c844c gave to a container is not opened to a second app, which runs and cannot write. Nothing tells it from one that an administrator gave that user.
- One app's subdirectories in a shared volume follow its umask.

## Not tried
The unit has still not run under systemd. By systemd's document on delegation, `ExecStop` runs in `.control`, so a divided group does not stop it. The package's scripts restart nothing at an upgrade. No node was run under a real memory limit.
