# Another fleet's data kept a replica out

**Showed.** A ground replica that was started on another fleet's data refused it and stayed down, so the next restart of a peer stopped the ground (`ledger-of-another-fleet-is-refused`).

**Fix.** If both peers answer with this fleet's keys and run, the data is surely what is wrong. The replica moves it into `data/of-another-fleet/`, and catches up. Otherwise it refuses as before: three replicas with the wrong keys must not found a new fleet over an old one.

**Test.** `TestAReplicaWhosePeersRunSetsAnotherFleetsDataAside`.
