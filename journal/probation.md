# Probation

## The problem
A release was judged for `minHealthy`. One that died after three minutes was by then the last good one, and had opened the next wave. A long `minHealthy` is no answer: it is paid for each batch of replicas, and so adds to lateness.

## Where the state lives
| Option | Weighed |
|---|---|
| A new phase between `Rolling` and `Running` | Not built. `required`, `needs`, `wait`, displacement and the ground's steps all go by "settled", so each would need an exception, and a missed one would be lateness |
| Settle as `Running`, and leave `Good` at the old version | Not built. Permits, marks and an agent that restarts alone all take a running generation's version to be `Good` |
| **Settle as ever, and fall back to `Prior`** | The crew's revert already turns `Running` into `Failed` this way, at both ends, and scheduled jobs already hand `Prior` on to a successor through `NeverGood`. Waves already wait for `Unproven`. The ledger's rules needed one line |

The progress is one more part of the keepers' value, recorded twenty times in a probation and at each exit. It is a sum of intervals on leaders' monotonic clocks, each capped at two reviews and two seconds, so neither a wrong clock nor a frozen leader adds time. With two leaders' deaths, two lost logs, clocks set days ahead, or two power cuts of five hours, an hour's probation took between 60 and 70 minutes of running. Three deploys in a row settle within a second of when they do without the key.

## Who judges
Agents witness and the leader judges, since only the leader knows whether a needed app was up. Exits have drawn IDs, and the record lists those that have counted, so a new leader needs no baseline for each machine.

- **Three exits are counted over all machines.** Counted on each, a leak of 20 minutes has its third just as an hour ends. With one replica it still does, so nothing passes while an instance is flapping.
- **An excuse comes late.** An app exits within milliseconds of its database's death, and the leader may need 27 s: a check every 10 s, then three that time out. So a charge against an app with `needs` waits 30 s. The first plan sampled the needed app at each review, and would have missed an outage between two. Each slot already has the time of its last change of health, so the latest disturbance is a function of the view.
- **A first install that fails runs on.** By the letter of `onFailure: revert`, nothing would run, for six hours, over 2% of errors.
- **A successor does not inherit the fallback from `onFailure: hold`.** Adding a probation would otherwise have let old code meet migrated data, which it could not before.

## Rules
Prometheus's `promql` was not linked, or measured: a site of one computer is to stay near 40 MB, and every shim pays for the program's initialisers. The first sketch let a selector stand for the sum of its series, which makes the commonest ratio work without `sum()`. It also makes `queue > 100` hold for two queues of 60, and so reverts a sound release. The subset therefore keeps PromQL's meaning, and a rule that could never hold, for mismatched labels, counts as missing metrics. The 13 expressions of `TestARuleMeansWhatItDoesInPrometheus` gave the same results under `promtool test rules` 2.42.

Each agent reduces its own samples to the values of the terms. So the leader keeps no history, and its death restarts no window. One tick of the judge takes 5 µs for two machines and 2 ms for 1,000 (`BenchmarkOneTick`, on a busy computer).

## What was wrong
- **A series that appears was counted from zero**, to catch the first error of a lazily made counter. A tester's counter stood at 500, missed two scrapes, and came back as a ratio of 11. It now starts at its first value, as in Prometheus, and a missing one is remembered for a window.
- **"Rollbacks have none" was a hole.** With 7 on probation, 8 and then its rollback made 7 good untried. A rollback to a deploy that is newer than the last good one, and never passed, now has one.
- An exit while the agent was down was never heard of. The shim's outcome is now passed on, for apps with the key.
- The report first had only the seconds left. Two reports within one tick then had the same status and different times, and the ground's board kept the older end. Five of 80 drawn runs of this theme showed it. The report now has the end itself.
- The checker took a generation on probation for the last good one, and so held a revert from four replicas to one to the availability of four. One of 120 runs of this theme showed it. It also expected a wave to open behind a canary whose `--to last-good` had chosen a release that leaks.
- `status.Good` was going to name the fallback. `--release running` would then have downgraded a cluster on probation.

## Not built
The design keeps the fallback until the ground has acknowledged the logbook. It is kept until the next deploy succeeds there, which is nearly always longer. To keep it beyond that would be a fifth copy, and the quota promises room for four.

History shows a generation that was replaced on probation as `running`. If no report showed it passed before it was replaced, it opens no wave, though it may have passed.
