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
