# Seven small bugs of the cluster

Each had one side guess at a fact that the other had, or compare the wrong thing.

| Bug | The wrong rule | Now | Not chosen |
|---|---|---|---|
| A job with secrets returned to its old schedule | Versions were compared by their sealed bytes, which differ at each deploy | The controller opens both, and compares values | The ground's fingerprints in the intent: more bytes, and no help beside release 2.0 |
| A rolled-back job read `failed` | `Failing` belonged to the app | `Run.Blamed` is the oldest deploy that has failed since the last success. A target from before it is not failing | Clearing it for any other version. A mere change of schedule would then end a true alert |
| A need for a skipped rollback | Only the cluster's own past said what a rollback returned to | A rollback's intent lists the earlier ones to the same deploy (`Repeats`), found once when it is saved | Resolving the need when the needing app is saved. It lives in the spec, so that would change versions' IDs and what `get` prints |
| False `data-lost` | Any floor meant that the app may have run | Not if the ground never saw it settle, and every machine has kept its disk and has no trace of it | Comparing the time of the save with that of the loss. It needs a clock, and fails for a site that was off for days |
| A new leader forgot a regression | It was in the outbox | It is in the ledger | |
| `$(date)` restarted an app | `Derive` and `Literal` had two ideas of a reference | They share one, and each cluster's own spec is asked | Listing the restart. It would have been honest, and still needless |
| `controller-down` for two seconds | Any report in the gap named it | A controller that has been heard gets the ten seconds that an agent gets | The same for one that was never heard: each new leader would end a true alert, and raise it again |

**What the fourth costs.** The alert is now missed if a new app ran, was never reported, the keepers were then lost, and its home came back as an older copy, all in one incident. Where any machine is new, retired or wiped, the alert stays, since nobody can know.

**A wrong first try.** The agent synced its first epoch. That extra sync shifted the simulated disk's draws, and two standbys swapped places in a test that names them. No sync is needed: a lost write makes the disk seem younger, which only keeps the alert.
