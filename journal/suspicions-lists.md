# A known issue that had been fixed already

| Suspicion | What we found |
|---|---|
| Below level 3, a refused steering or request can name a hidden cluster | The ledger stores the name, but `Tell` takes it out of the answer and of the audit log. That had no test. `TestBelowLevel3ARefusedSteeringOrRequestIsToldWithoutAHiddenCluster` holds it for the answer |
