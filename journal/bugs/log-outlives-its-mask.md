# A log could outlive the mask of its secrets

**Showed** by reading, and then in tests. A log held its secrets in the clear, and was masked as it left the machine, by hashes that the agent had stored. So a secret left whenever the two disagreed:

- The agent was killed as an instance started, its disk was full, or it had refused two starts with other secrets.
- The agent lost its state, and an old hook's log had a secret that was changed since.
- A bit was flipped in the log's copy of the value. With one flipped in the last byte but one, the old code sent `a-long-secret-value-12355` for `a-long-secret-value-12345`. That fits the fault run with seed 943895, which searched for all but a value's last five bytes. That run kept too little to prove it.

**A first fix** made each start wait until its mask was durable. That left the last two cases, and made three more: on a full disk an instance that exited during such a deploy stayed down, a stateful replica was stopped and could not start, and with syncs of 12 s a hook never began.

**Fix.** The shim masks what an instance prints before it writes the log, so no log holds a secret, nothing is stored about secrets, and no start waits. It holds back an end of the output that may be the start of a secret, until it can tell. The last four sets of an app's secrets that its agent remembers are masked too, since an app may have kept one.

The Kubernetes runtime masks each line that it logs. A pod's last words may be of another version or of a removal's hook, so they are masked with the Secret that the pod names. An annotation there lists which variables are secret.

Release 7496711 writes logs unmasked. A masked log has the mode 0640, and that release's have 0600. A mark in another file could be lost, or outlive its log after a return to that release. An unmasked log is read only by an agent that adopted its instance, and so has its secrets. Any other sends one line that says why not.

**The fix's tester broke it** with an app that prints its previous secret: after a restart of the agent, that left in the clear. Each permit now also brings the secrets of the last two good versions, to be masked (`TestTheSecretBeforeIsStillMaskedAfterAReboot`). The next tester found that a removal forgot those, so the record keeps the last good ones, sealed, until a purge (`TestTheSecretFromBeforeARemovalIsStillMaskedAfterAReboot`).

**Cost.** After the upgrade, the logs of hooks, jobs and instances that had ended can be read only on their machines, until their next start. An instance that 7496711 started is still masked as it is read, so a flipped bit can uncover its secret until it restarts. Older secrets went unmasked after an agent's restart: see [former-secrets.md](former-secrets.md). The log on the machine no longer shows secrets to its administrator. An unready pod of another version costs one more read of a Secret at each check.

**Tests.** `secrets_test.go` in `internal/runtime/process`, `internal/runtime/kubernetes` and `internal/cluster/agent`; `internal/cluster/new_secrets_test.go`; the stream's in `internal/cluster/agent/mask`.
