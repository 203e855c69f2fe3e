# Which node is which

## Data
A spare computer with another cluster's `data/` joined a group, and after two restarts had the cluster run the other's app. Logs carry no site, and adding one to
Raft's messages would not have covered relays, agents or stored programs. So the directory has an `owner` file, which is read before anything else in it.

The node refuses, and does not set the directory aside. It cannot tell whether the data or the keys are the stray half, and the data may be the only copy.

A directory from 7496711 has no such file, and is judged by its ledger, by whom its notices are for and signed by, and by its instances' records.
Nothing in it tells one of a site's three replicas from another, and an agent with no instance leaves no sign at all.

## Copies
A new session used to replace the old one, on the theory that the peer had restarted. Two computers with one replica's keys then took turns.

| Way | Why not alone |
|---|---|
| The first session wins while it is alive | The copy may be first, and may win at one peer while the original wins at the other. It does nothing for a relay |
| Compare the source address with the fleet's | Wrong behind address translation, and on a computer with two interfaces |
| Each process asks the fleet's address for it who is there | A copy that started first needs up to three seconds to notice |

The third picks the right winner and works for every role, and the first covers its three seconds. A process stops asking once it has reached itself.

None of these helps a machine whose original is frozen or restarting, or has no address in the fleet. So an agent notes where its data was last used: the directory, and the addresses
that the network cards came with. A copy then knows that it is one, or that the disk was moved, and no system could tell which. Refusing to start was rejected, since a hypervisor that changed
every card would take a site down beyond remote help. It runs no stateful replica and closes no hook until someone enlists it. A copy in a container, at the same path, is not found so.

A copy that can reach a site's neighbours but not its original is not found this way.
