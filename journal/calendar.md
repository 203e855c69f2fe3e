# A site's calendar

## The problem

Only the crew could keep a site from changing, with no end time, and their hold stops scheduled backups too. An operator on the ground could pause generations one by one, but not those that someone else would save later, and a pause races its release.

## The design, and what was passed over

Only the chosen design was built. The others were weighed on paper.

| Question | Chosen | Passed over, and why |
|---|---|---|
| How a later deploy is kept from overtaking a freeze | The intent carries the whole calendar: about 13 bytes a freeze, and nothing where none is ahead | Naming the calendar's version, as first proposed. The intent would then wait for a second notice, which costs a window if that is lost, even for an urgent rollback weeks before the freeze |
| Where the cluster keeps it | In the site's value at the keepers, where the higher version wins | The log: it can be lost while the keepers let the cluster go on without the ground. The charter: every change of a freeze would be a change of the fleet |
| What a report says | The version, and the freezes that have not ended | The version alone. A restored ground could then neither show nor lift a freeze that its backup lacks |
| The reason for a freeze | Stays on the ground | Sending it: it would be in every intent and report, and an epoch may travel in the clear |
| A rollout that overruns into a freeze | Finishes | Pausing it, as the crew's hold does. Two releases would serve side by side for the whole freeze |
| An operator's rollback | Waits for a freeze, but for no window | Passing both: a rollback runs a hook and restarts every instance, which is what a port call forbids. The answer warns, and names `--break-freeze` |
| How long a rollout is taken to need | The hook's timeout, and `minHealthy` with 30 s for each batch | Each batch's deadline: 200 replicas would need 17 hours, and fit no window |
| Yielding bytes | A routine release travels as bulk, until leaving a day later would miss the thaw | A deadline in the scheduler. `dtn` would have to know of freezes, and no further tuning of the order is wanted |

A group's members add their times together, so that a freeze does not fall between a migration and its API. Their windows must be the same. Intersecting them would hold the group for ever where two never meet.

## After a loss

A cluster that has lost every disk may start nothing below its floor, which is the newest generation that it was sent. If that one was waiting out a freeze, the app has nothing to run. A window is then passed, since it is a convenience. A freeze is not: it is a promise, the rules let a fault cost time, and status names the remedy. A generation that the ground had seen settle only heals, and passes.

## What it costs

`BenchmarkFreezeAndLift` saves a freeze and its lift in a ledger of 2,000 sites and 200,000 rows, on a busy computer.

| Where a site's calendar is stored | One site | All 2,000 |
|---|--:|--:|
| In the site's record, beside its report, as built first | 1.4 ms | 1,042 ms |
| Under a key of its own | 0.6 ms | 34 ms |

## What was wrong at first

A tester found these on real processes, after 300 drawn seeds had found none.

- **A wiped site began a frozen generation.** It ran its installed 2.0, which skips the calendar as an unknown field. The simulator has no such program. Now an intent that the calendar may hold is wrapped in one with no app, which 2.0 drops, and the ground sends again. Sending it as staged was weighed: 2.0 would have stored and confirmed that form, and the upgraded cluster would never have got the true one.
- **`--hotfix` with `--break-freeze` let the whole new release in,** seconds after the fix.
- **Nothing could let a saved generation through.** A second `apply` found nothing changed, and a second `queue cancel` was refused. Hence `rollout break-freeze`.
- **Four forecasts passed the calendar by:** a restart's answer, the time after a lift that had yet to arrive, the time if a window fails, and a group's length. All now ask one function.
- **A migration with no window ran ten hours before its API.** Such a change is now refused.
