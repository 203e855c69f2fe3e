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

The price of riding on apps is that relays are left out: they are no destination for releases. That is still open.

## Going back
| Option | Catches a crash | Catches a hang | Idle cost |
|---|---|---|---|
| Replace the binary, count starts, and rely on the service manager | yes | no | none |
| A small launcher that always stays as the parent | yes | yes | A second Go process on every machine, about 6 MB of private memory |
| The old program stays as the parent for the trial only | yes | yes | none, but a second restart for each node |

Only the third was built. A restart took under 0.1 s of wall time in the run below, so the second one is cheap.

Being ready on the LAN is not enough. The worst upgrade is one that works locally and cannot use the links, since no fix
could ever reach it. So controller 0's trial also waits to hear a neighbour. That proves receiving, keys and the datagram
format; it does not prove sending. The wait can last until the next contact, so it is skipped when going back to a program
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
