# Warnings at submission

## The problem
Five replicas for three machines, a Kubernetes app for a cluster with no kubeconfig, a misspelt override, the purge of a database in use, and a
time that the links could not meet were all saved with a confident forecast. The cluster said otherwise a round trip later, or never.
What the ground did say lay in separate fields, each printed by its own line of the command and again by the console.

## Options
| Option | Why not, or why |
|---|---|
| Checks in the client, as for `.pyc` files | The API and the console get none, and the client lacks the ledger |
| Refuse each, with a flag to force it | The ground's knowledge is hours old: the crew may be racking the machines now. Files that work today would stop a pipeline |
| **One list in the answer, made where the forecast is** | A dry run, a submission, a retry and a steering all pass through `addTarget`, so they cannot differ. No ledger rule changes |

Only a time long past is refused, since its harm is done at once. An hour's slack lets a slow upload through, with the warning `late`.

## What the ground had to learn
Reports said nothing of labels or runtimes. A bitmap of machines for each label would add about 70 bytes to every report of 200 machines, by arithmetic. Counting machines by
their set of labels does not grow with the cluster. Past 256 bytes, as with a label for each host, only the runtimes travel. A machine that is not
described counts as fitting, so ignorance never warns.

## `apply`
It judges one app at a time. Pruning an app with its user, or a dry run of a new app with what it needs, would warn falsely, so a warning names the other
app and `apply` drops those that it mends itself. An override that matches nothing changes nothing, so the file is `unchanged` and is never submitted: comparisons carry that warning too.

## Behind a required generation
A required rollout that never gets healthy is not stuck, since its deadline will end it, perhaps in two days. What followed it had the ETA of its own bytes.
It now has none until an instance is healthy, and is halted once the required one is 15 minutes past its forecast, or past its hook's timeout too.

The only waiver was a new generation with `--abandon`. `rollback --to N --abandon` could have served the console's button, but it sets `LODESTAR_ROLLBACK`
for the hook, and halts the generation's other waves. So `waive` revises the waiting intent, as a pause does, which 25c844c's clusters already accept.
