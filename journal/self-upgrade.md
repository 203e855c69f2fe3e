# Upgrading the control system with nobody there

## The problem
A new Lodestar must reach controllers and agents over the same links as any release. If it is broken, the thing that
would normally turn it back is the thing that is broken, and the ground is 22 minutes to several hours away.

## Getting it there
| Option | Verdict |
|---|---|
| A new kind of notice with its own shipments, status and commands | A second copy of quota, patching, ordering, history and waves |
| An app whose "instance" is the agent itself | Chosen. It needed one more runtime and one accessor on the controller, and no change to the ground but a permission |

The agent's instance is healthy only once all three controllers, and then the agent, run the release. That is what makes
`running` on the ground honest. The first sketch upgraded agents first and let controllers follow the last good release.
It would have shown `running` while a controller had failed, with nowhere to report it.

## Going back
| Option | Catches a crash | Catches a hang | Idle cost |
|---|---|---|---|
| Replace the binary, count starts, and rely on the service manager | yes | no | none |
| A small launcher that always stays as the parent | yes | yes | A second Go process on every machine, about 6 MB of private memory |
| The old program stays as the parent for the trial only | yes | yes | none, but a second restart for each node |

Only the third was built. A restart took under 0.1 s of wall time in the run below, so the second one is cheap.

Being ready on the LAN is not enough. The worst upgrade is one that works locally and cannot use the links, since no fix
could ever reach it. So controller 0's trial also waits to hear a neighbour. That proves receiving, keys and the datagram
format. [Sending is proved too](bugs/upgrade-loses-a-site.md). The wait can last until the next contact, so it is skipped when going back to a program
that has run there before.

## What failed
The handover first asked "am I the current program?" by comparing its own file with the recorded one. A program that is
a wrapper script would then have started itself for ever. It now passes the release's name in the environment.

## Measured
On `lab up` with the demo's fleet at speed 100, on a shared machine, with real builds:

| Step | Result |
|---|---|
| First upgrade, a 30 MB program | Running on 3 controllers and 3 agents 10 minutes of fleet time after the first trial began |
| Next upgrade, a few commits later | A patch of 21.8 kB |
| A program that hangs | Controller 0 went back, the generation failed, and no other node tried it |
| `remove` | All six went back to the installed program |

## Relays and the ground
The first version left both out: a relay was no destination, and the ground was nobody's target. A relay in orbit is
the node that is hardest to visit.

| Option for a relay | Verdict |
|---|---|
| A one-machine cluster beside it, with its own node number | The controller needs three replicas, and the charter and plan would need a second site and a link for every relay |
| Flood the program as notices | Notices have no pieces, resumption or storage account |
| List the relay among its region's destinations | Chosen. About 25 changed lines in custody; `lab sim day-small` printed the same report before and after |

The relay reuses the cluster's intake and depot. Two of a cluster's habits would have lost custody there: it deletes a patch's
pieces once they are applied, and deletes all that no shipment of its own lists. A relay usually gets the very patch that the
clusters behind it need, so it does neither.

**Its report rides in its stock.** A report notice is ordered by its sender's log, and a relay has none; its stamps start
again at each restart, of which an upgrade has two. Released relays also refuse to pass on any notice from a relay but a stock.
Stocks are already ordered by incarnation and time, and old relays pass unknown fields on. The price is that the status is
repeated in every stock, so it holds one line of output, not a log, and three outcomes, not a receipt protocol.

**The ground keeps no state of its own for this.** The pair in the ledger gives the intents, and the leader's last report gives
the phase. `Course` is the one state machine for both: a relay stores it in a file, and the ground rebuilds it from the ledger.
Replicas go in the order 0, 1, 2, as controllers do. Upgrading the leader last would save up to two elections, each of well under a second, and
would need the order itself to be replicated, since the leader can change meanwhile.

**Readiness was a trap.** A ground replica reports not ready while it copies any release. At one release every few seconds it
would never have been steady for a minute, so a trial ignores that backlog.

**So was the ledger.** A released replica refuses a relay as a target inside the state machine, and a new one accepts it, so
one log would have given two states. Such a submission is therefore format 2, which is proposed only after all three replicas have
answered as new. Everything else stays format 1.

**A trial has two restarts, and only the first was guarded.** A replica began only while the other two were well. But replica 0's
trial can last until the next contact, and its end restarted it regardless. With real processes, stopping replica 2 during that wait took
the ground down at the next contact: replica 0 passed, restarted, and waited for replica 2. Holding back `proven` alone would only have moved the
outage to the deadline, so the candidate also says `needed`, which puts the deadline off. It says so only while it is ready and exactly one
other is too. A program that can reach nobody therefore cannot keep itself on trial.

**Whatever the state machine newly refuses, an older replica accepts.** `rollout promote` names its wave, which a released replica ignores. Had another
opening reached the log first, that replica alone would have opened the wave after. A new command format would have stopped it. Instead the logged caller
has rights to that wave's clusters only, so the old permission check refuses in the same cases as the new check. Only the audit entry's wording differs.

### Measured with real builds
Nine containers with systemd, installed from the package by install.md, on 1 MB/s links at real speed. Single runs, on a shared machine.

| Step | Result |
|---|---|
| First upgrade: 58 MB for two architectures, in the waves ground, relay, cluster, with `minHealthy: 1m` | 9 min 12 s. The relay held 20 MB of pieces, which served it and the cluster |
| `status`, asked every 0.1 s meanwhile | 4,302 answers and no failure; median 23 ms, worst 97 ms |
| The app's process on one machine | The same before and after |
| Next upgrade, nine commits later, to all at once, with `minHealthy: 3s` | 61 s. The relay's pieces grew by 65 kB |
| The relay's depot and programs during that, by `du` five times a second | 230 MB at most, against 291 MB set aside |
| A relay, a replica and an agent rebooted, with a rollback saved while they were down | Each came back on an upgraded program, not the installed one |

## Going back in mid-rollout
The test of going back to 7496711 failed once agents waited five seconds before they went back. The controllers had gone back first, and the released ones overlook `maxUnavailable` while agents restart: both replicas ended on the unproven version.
A shorter wait made agents and controllers go back together, and 3 of 8 runs then restarted the good instance. No order is safe unless the controllers wait for every agent, which was not built.
So the manual says to hold the app first, and the test does that, with its assertions unchanged: 12 of 12 runs pass. Going back without a hold is no longer tested.
