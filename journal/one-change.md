# A commit as one change

**Problem.** `apply` saved app by app, and `needs` held a number that nobody updates. An API started although its commit's migration had failed, and a database restarted under its own migration.

## Saving
A change is one command, saved by the mechanism that [hotfixes](hotfix.md) brought: each generation in turn, and the writes taken back on a refusal. The overlay that holds a trial's writes listed all its keys for every scan,
which is quadratic once a second generation reads over the first's 4,000 keys. It now keeps them sorted.

The leader does nothing else meanwhile, so a change is limited to 10,000 pairs. Refusing a larger commit would have broken pipelines that work today, so the command divides it.
The ground keeps an unused release for ten minutes, and a commit's uploads can take longer. The command asks for each again every third of that.

## What a need means
| Where the resolved need lives | Why not |
|---|---|
| In the spec's `needs` | A signature covers those, and `apply` would see a difference from the file for ever |
| **In the intent, for each cluster** | |

A number was also too weak. A later deploy of the old migration with a new setting has a higher number, and met the need. Its spec now lists the generations whose code it lacks.
A single "newest code" number was tried on paper: it fails a need for a setting that was first sent to a canary with the same release.

## Groups
No record stands for a group. Each intent lists the others, and each app decides from their records, so a new leader needs nothing handed over.

The design had a newer change carry a waiting group's other members, as new generations. That would rerun their jobs and hooks, and break the released rule that an unchanged app gets no generation.
So a later generation stands for a member on the cluster, and the ground sends nothing again. Two gaps remained:
- A commit that puts the old release back lacks the member's code, so it would never stand for it. The ground revises the waiting intents.
- A member that was reverted for another's failure cannot start again under its number. `apply` sends it again, but only once the ground has heard of the revert.

Whether a member's needs outside the group are met is not part of "arrived". An outside app may be waiting for another member, and then all would wait for ever.
A shared probation needed no code: a member that has passed its own is still reverted while it is the current generation.

## What a tester found
The lab's changes have two apps and one commit, and all of these needed a second commit or a loss:
- **A wipe started the app of a failed migration.** Ties were void up to the newest generation that was saved. What it awaits now binds above the newest that had settled. The wait for arrivals stays void, since the app would be down meanwhile.
- **Undoing a change ran its migration on the later waves,** since the removal of the new app stood for it. Pausing the job was considered, but the pause could arrive after the removal, and the next commit would have had to lift it. The removal is marked instead.
- **A fix never reached the later waves.** The reverted member was sent again only to the canary.
- **A generation in a member's place had no group of its own,** so it began early and reverted nobody. It now inherits the members that are not known to have begun.

On a loaded machine, the ledger took 1.0 s for a change of 10,000 pairs, and 0.3 s for a hotfix to 2,000 sites (`go test -bench . ./internal/ground/ledger`).

`kind: Files` and `uses` have [their own entry](files-and-uses.md).
