# An address that stays

## The problem
`LODESTAR_SERVICE_API` was one instance's address at the start. Behind stock nginx, with 16 clients posting to one replica that takes 50 ms and dies at its stop signal:

| | Failed POSTs in an upgrade |
|---|---|
| Before | All, from then on |
| A forwarder that holds new connections | 13 to 16: those under way |
| And `maxSurge: 1` | None of about 16,000, over six upgrades, a failed one, a restart, a rollback and every agent's restart |

## Who holds the port
| Option | Weighed |
|---|---|
| The agent | Its restart would cut every connection |
| A forwarder for each machine, or each service | Not built. It needs stored ports, a watcher, a way to be upgraded and a rule for when it ends, and its death while the agent is down strands every app |
| **The user's own shim** | It already outlives the agent, ends with the instance, and is renewed with it. Nothing is stored but a field of the record |

A shim that forwards takes over in a later package's `init`, since importing `net` lets most of the program be initialised first. It has 2.7 MB of private memory when idle and 4.8 MB under load. Other shims keep their 1.4 MB. It reads the same list as apps do, so it works on under an agent that has gone back to 2.0.

Connections are spread only over stateless instances: stateful replicas have different data. UDP is forwarded too, or an app that sent datagrams to the old variable would have lost them in silence. A job may write and exit at once, so the shim passes on what it has before it tells of the end.

## The forwarder's speed
Microseconds for an exchange of 100 bytes, the range of five alternating runs of `BenchmarkRoundTrip`, on four cores of a busy computer:

| | Added to the median | Added to p99 |
|---|--:|--:|
| `net.Dial` and `io.Copy` (commit ecce734d), open connection | 20 to 27 | up to 97 |
| The same, new connection | 119 to 141 | 174 to 361 |
| **One epoll loop**, open connection | 20 to 31 | 27 to 102 |
| The same, new connection | 63 to 71 | 19 to 181 |

The design said to use `net` and `io.Copy`, and for open connections that is as good. But stock nginx makes a connection for each request. The floor for that is a second handshake and two more wakings, about 52 µs here, which is what a direct one costs.

Tried without enough gain: no collector (added p99 about 340 in place of 550, under an earlier benchmark); a second processor for the shim (worse, about 950); sending at once when `connect` has already finished; and keeping the processor across short waits (8 µs of the median).

**On a quiet sandbox the target of 0.2 ms was missed.** There a direct new connection takes 220 µs, four times as long. The loop added 269 to 345 µs to its p99, and `io.Copy` 411 to 552. For open connections it seemed to add about 380, but the benchmark was then unfair: its client and server shared a thread, and took 16 µs. It now blocks both in the kernel, and has not been run there again.

## Where the successor starts
On another machine it would need nothing new of the agent. But most sites have none to spare, and `replicas: all` never has. So it starts beside the old one, and the agent does it all: the controller's turns are as before, with `maxSurge` for the batch, and a slot counts as proven once the old instance has gone. A revert finds the old instance still running, and starts nothing. The price is that a fixed port cannot surge.

The old instance's machine cannot ask each forwarder whether it has finished, so it waits a second for the list to spread, and then for the kernel to show no connection to its port. That also covers clients that read the list themselves.

Five of 150 drawn runs of this theme broke `maxUnavailable`: a stateful app, or one with a fixed port, became one with `maxSurge: 2`, and two old instances were stopped first. The batch is now the smaller of the two while any such instance is left.
