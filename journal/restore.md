# A ground that has forgotten

After a restore or a vouching, clusters may know generations that the ledger does not, and operators may have been shown them.

## Generation numbers
A fixed jump is not enough: two restores of the same backup would jump to the same place. The floor is the larger of a million
above the highest known, and the new epoch, which is the Unix time. This is the one place where a clock matters. As a second
guard, each report raises the counter above whatever it names, and carries the intent's hash, so that another intent with the same
number is not recorded as ours.

## Which report is fresh
"Unknown until a fresh report" needs a test of freshness. A relay may still hold a report that is newer than the backup and older
than what was last shown.

| Test | Fault |
|---|---|
| Newer than the backup's last report | Accepts that one, so the generation shown goes back |
| Observed after the restore | Depends on the cluster's clock |
| It echoes the ground's new epoch | Costs a round trip. Chosen |

The ground posts an empty receipt to each cluster to have something to echo.

## Vouching for nothing
The first end-to-end test restored replica 0, started all three, and vouched at once. The ground came up with no apps: evidently
the two empty replicas had found each other first, and begun the new epoch from nothing. Vouching is now refused while every replica in
reach is empty and one is still away, and the test starts them in that order.

A restore writes the releases first and the state last, so one that fails on a damaged file can simply be repeated.
