# Bringing a Compose project

## The problem

A trial with Mosquitto, InfluxDB, Node-RED and nginx took five rounds of fixes: no volume without a `VOLUME`, no names, no second number for a port, and nginx only as root.

## Names and ports

| Option | Why not, or why |
|---|---|
| A network namespace for each container | It is the only way to let two services have port 80 on one machine, or to keep a port off the LAN. But reaching the LAN then takes NAT or a program such as pasta on every machine, and a Compose file need not say on which ports a service listens, so each would have to be found and carried between machines. Not built |
| A loopback address for each name, with the shim's forwarder on the app's port | Linux refuses that bind beside an app on the same machine that listens on every address, and whichever came first would shut the other out. Not built |
| **`/etc/hosts` names the machine** | Every port and UDP work, with no forwarder. The agent rewrites the file in place. A program that resolves once does not follow a move |

`publish` calls the address that its client called, not 127.0.0.1. PostgreSQL's image trusts the loopback, so the plain way would have let the LAN in with no password.

## nginx without root

| Option | Why not, or why |
|---|---|
| Root in a user namespace | It cannot bind port 80 on the machine's network, and the data's owners would all shift |
| `CAP_DAC_OVERRIDE` for `nobody` | It also opens root's files under `/proc` and `/sys` |
| **Show the layers with root's files as `nobody`'s** | It reaches only the container's own layer. The map is a swap, so an image that gave `nobody` a file would lose it; such an image is mounted as before |

Images whose first process must change its user, as those with `PUID` do, still need `user: root`.

## Dropping nothing

A list of unsupported keys goes stale with each Compose release. So each value is struck out of the library's own structure as it is converted, and what remains is printed.

| Collection | Files | Services converted | The rest |
|---|---|---|---|
| docker/awesome-compose at 2fee7d3 | 39 | 76 of 81 | 2 Docker's socket, 2 a mounted file over 32 KiB, 1 a path in a home |
| Haxxnet/Compose-Examples at 73a65a3 | 169 | 274 of 290 | 11 Docker's socket, 4 another container's network, 1 privileged |

That is 94%, with every profile on. Converted means that the app file is valid, not that it ran: no registry was in reach. Many need work that their notes name. About half of the first collection has `build`. Of the second, 217 mount paths of the machine and so are privileged, and 52 have `PUID`.

`examples/ship` ran on one cluster of the lab, with a token that is not privileged, through an upgrade of its files and a rollback. Its images were stand-ins with the official ones' users, paths and volumes, built from Debian's Mosquitto, Prometheus and nginx and npm's Node-RED 4.0.

## What the library costs

| | Before | After |
|---|---|---|
| The program, with symbols | 79.9 MB | 82.0 MB |
| Allocated as packages start, by `GODEBUG=inittrace=1` | 2.8 MB | 4.9 MB |
| The same in a shim that forwards | 1.21 MB | 1.23 MB |
| An idle controller's own memory, and its resident size | 9.1 MB, 64 MB | 9.8 MB, 68 MB |
| An idle agent's | 7.4 MB, 27 MB | 8.1 MB, 31 MB |

The last two are medians of a lab's nodes after 40 s, in one run.
Most of it is the JSON schema package, which compiles its own drafts in 5.6 ms at each start. Go cannot defer that. A shim takes over before it.

## Tried by a stranger

Someone who wrote none of this followed the manual with Mosquitto, Redis, PostgreSQL and nginx, in images of 12 to 77 MB from Debian's packages. The fleet had 60 ships, each with its own password. Eight ran as real processes on three shared cores, every computer in its own network namespace. One of those had three controllers and two machines. The other 52 stayed dark. With the fixes below, all 60 then ran for real, with 240 containers, and were upgraded in waves and rolled back with no fault. The client wrote to 16 of them, and lost none of 5,993 writes. Each of 59 brokers took its own password, and refused its neighbour's. A client wrote to each PostgreSQL, by its published port, and to each Redis, and looked for every confirmed write in each answer.

| Tried | Result |
|---|---|
| `convert` and one `apply`; an upgrade in waves with a probation; `rollback --change` | Held, with no wrapper |
| Killed agents, power cuts, one and then all controllers wiped, a cancelled deploy, a ground restored from before the upgrade | 8,595 confirmed writes, and none lost. A power cut here kills processes, and drops no unsynced write |
| A needed app's machine is drained | Its user found it by name on the other machine |
| Seven ships' passwords on each of their brokers; all 60 sought on three ships' disks, in the logs and in the backup | Each ship had only its own |
| A signed hotfix with each ship's secret and file, and a rollback to it | Held. `--hotfix running` is refused, with the way out |
| 73 respellings of a Compose file, `.env` and an `env_file` | Byte order marks and CRLF are read, and tabs refused by line. A no-break space in a command, and lone carriage returns in `.env`, stay in the value, since Compose's library reads them so |
| An upgrade from 3.1 and back, with containers running | They ran on, and kept their data. **At their next start, two things broke** |

**An upgrade changed containers that worked.** An image had an ssh key of root's with mode 644, the plain way to let `nobody` read it. Once that was `nobody`'s own, ssh refused it. And a name that the machine knew, `gateway`, now led to the needed app of that name. Both came with a power cut after the upgrade, so no rollout could revert them.

| Option | Why not, or why |
|---|---|
| A key that asks for it | Stock nginx would fail by default |
| Give `nobody` only the directories | It takes a walk and a copy of each at every start, and an entrypoint could still not append to a file |
| Names only where the machine knows none | It would depend on whether DNS answers just then |
| **The ground marks the generation** (`Derived.LikeDocker`) | Chosen. No upgrade changes a generation, and an app that runs unmarked stays so until its file has a new key |

A new app at level 4 with such a key must still say `user: nobody`.

**`${SHIP}` worked only in a secret's path and in a plain variable.** A command got the reference as text, `./sites/${SHIP}` became an empty volume, an optional `env_file` was dropped, and a URL with a password became one secret for all. A command now has the name filled in, and the rest are refused.

Two things are as the manual says, and may surprise. A first install with a wrong health check holds its own correction back until its deadline, unless you `remove` it. And a service that is added to `discover` has no name in a container until that restarts.

The fault run's profile `volumes` now checks a volume's data, through a published port. Its first draft also wiped the machine that had the only copy, which the rule rightly noticed. Names have no rule there, since its machines share one address.
