# Tests that a stall of a few seconds could fail

**Found by** a model, reading each test outside `cmd/lodestar` that uses the real clock, after CI had refused three hand-ins for a flaky test each. Only the foul link's limit of a minute was seen to fail, when its process was paused again and again.

| Test | What it had to beat | Now |
|---|---|---|
| The API client's hedging, its slow answer, its deploy rounds and its vouching | 0.7 s, after which a second replica is asked, or 3 s for a replica's account | `nettest.Test` |
| `TestAStalledBodyIsDroppedAndASlowAnswerIsNot` | 0.5 s between two writes | `nettest.Test` |
| The sessions of `tlsnet` | 1.4 s of silence | `nettest.Test` |
| The crew's revert | 2 s for a handshake | `nettest.Test` |
| The two depot tests with a frozen member | 3 s, for one of them with two syncs in it | `nettest.Test` |
| The other depot tests | 3 s for a probe | A transport that gives no request up |
| A candidate that is needed | 2 s for a shell to start | Its own test, on a clock of its own |
| A scheduled run with no agent | 1 s to sync a record and close the agent | 20 s, with no sync in it |
| The spec's signal and grace | 2 s for a trap, and 10 s in all | A grace above the usual one, and no upper bound |
| An export that is cut short | 5 s for a probe | 15 s |
| The rate of a foul link | Its stopwatch was started after its sender, and it had a minute in all | It is started before, and it has five |
| A real group that loses its leader | No second election, which can apply a repeated command twice | The command appends |
| A registry that cannot be reached | Nobody taking a port that had been freed | The port stays bound |
| The process runtime's parallel tests | A fork that holds a new script open for a quarter of a second | Forks are held off while it is written |
| The Kubernetes control plane | etcd starting before the API server gives up | It is waited for |

`nettest.Test` is `testing/synctest` with a network in memory. It was tried for every depot test, and cannot serve those that upload or patch: a zstd coder that the process shares holds a channel, and Go ends a process that uses one from two such tests.

**Cost.** None to the product. `tlsnet` meets real sockets only in the tests of `replica` and `cmd/lodestar`.
