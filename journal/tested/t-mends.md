# Testing four testers' fixes

On real processes, one run each, unless marked as read. Each fix has a Go test that failed before it. The fixes were not run again on a fleet.

## Found
| What happened | From a new fix? | Now |
|---|---|---|
| An urgent deploy followed a due purge, which waited for a 60 MB fetch. It was promised in 16 s with no warning, and took over 4 minutes. Status said that the purge's time had not come | Yes | The ground works the wait out from its own open fetches, since no report tells of it. The deploy still waits, as order demands, until the fetch ends or is discarded |
| Read: `rollback --abandon`, which saves a Kubernetes app from its stuck purge, warned that the data is still deleted | Yes | The warning names the call-off |
| Read: a staged `--abandon` waited behind a stuck removal for good | Missed by it | It calls the removal off at its time |
| Behind a stuck purge, `remove --purge --abandon` and then `deploy --abandon` left the old data, in 3 runs of 3 on a real API server | Yes | A known issue |
| After a raise, changing only `replicas` restarted an app with `$(date)` in `env` | Yes | A known issue |

An agent keeps one number for both meanings of `--abandon`, so a later one hides a removal's own. A second field would mend that. But a `rollback --abandon` could then no longer save the data from such a purge, and there was no time to test a change that deletes more.
My first test of it did not fail, since the rig's machines act before the second order comes.

## Held
- A process app's purge was done on every machine despite a later `deploy --abandon` or `rollback --abandon`, with one machine away too. `remove --abandon` kept the data.
- A purge that waited for a fetch went on at once after `--discard`. Across a kill of all controllers it went on waiting, and the file came whole.
- From 25c844c, `apply` was unchanged and restarted nothing, after the upgrade and after the raise. No job ran again.
- A canary opened its wave after three restarts, and with a new release after two crashes. The same release, scaled after two crashes five minutes apart, halted its wave for ten minutes, as the manual says.
- Drains, restarts and a failed deploy posted no outage. Killed instances did.
- With its only relay off for eight minutes, a cluster changed leaders twice, and then kept the third. This was on loopback, with no NAT.

## Second reading
`aRemovalWaitsForItsHook`, `TestARemovalWaitsForItsHookUntilItIsAbandoned` and `TestAnAbandonThatWaitsBehindAStuckPurgeCallsItOff` follow a rule that rightly changed, and each asserts more than before.
