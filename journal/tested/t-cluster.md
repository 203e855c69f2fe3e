# Testing placement, needs and scheduled jobs

We ran nine stories on real processes, and read `place` for places where two rules meet. Reading suggested most of these. The silent `onSilence: wait` showed only on a real fleet: its test had waited an hour, which is when a report is sent anyway.

## Found and fixed

| What went wrong | Seen on | Brought by | Now |
|---|---|---|---|
| A job was suspended by a far-off schedule. Behind a failure or a stuck upgrade, its old schedule ran again | Processes | "Good only once a run has succeeded" | A change of `schedule` alone needs no new run. It also opens its wave, which it could not have done |
| Restoring a schedule ran the job at once, for a time at which it was suspended. A missed first time was not made up for | Processes; the second on the rig | The same: `inForceSince` took `Good`'s schedule for the one in force | `Record.Dropped` keeps that one |
| After a power cut, two last good releases that need each other stayed down behind stuck upgrades | Processes | The wait without limit | Circles count what is on the machines too |
| A revert that waited for a needed app never ended. If its generation was required, no fix could follow | Rig | The same | It settles as failed, and goes on |
| A start that had waited out the deadline was not woken by an unhealthy address | Rig | The same | A change of port wakes it |
| A job counted as closing a circle, so a migration ran with no address | Rig | Longer circles are new; those of two were exempt before | Only apps that are waited for count |
| A waiting job spent its one run as soon as its database was removed | Processes | Not compared | It goes on waiting |
| A restart or a drain waited for a needed app, and status said nothing | Processes; the drain on the rig | Not compared | The plan gives the reason |
| `onSilence: wait` stopped a job with no note or alert until the next report | Processes | New | Becoming stuck schedules a report |
| A stateful upgrade stopped the last healthy replica while the other's agent restarted (history 54676, traced by `t-recovery`) | Rig | Not compared | A rebooting home counts against `maxUnavailable`, so such a rollout may wait 130 s |

## Held
- A held failure with a machine that returns, and one that is retired.
- Changes between stateful and stateless during a trial, a restart and a rollback. Each replica kept its data.
- A quick rollback through a restart of all controllers, and a restart under the crew's hold.
- A rollback of a release that keeps crashing the database that it needs.
- After the fix for circles, 3,000 throwaway draws of three apps with random needs and power cuts. In 17 an app stayed down, each time rightly: it needed a job that was becoming a service which no machine fits.
- A wrong guess: that `Awaited` outlives a partition, and shortens the next wait. A returning machine's slots are made anew, which clears it.

We did not try a fleet at level 2. `Dropped` is a field that 25c844c skips.

## Left as it is
- A job with secrets is sealed anew at each deploy, so a change of its schedule still needs a run. Until then its earlier schedule can come back. It has a test and a row.
- A quick rollback to a release that now dies after 80 s reached all three replicas before it failed. That is the price of not waiting out `minHealthy`. It reverted properly.
- `dead-canary-opens-no-wave` passed 21 runs of 21, in 60 to 63 s, 15 of them three at a time on two cores. Its one timeout is unexplained.

## Second reading
- **Histories 7008, 29173 and 34952.** The rules were too strict. In two, the power went 9 ms after an order to stop, so the instance restarted in place and was then stopped. In the third, an agent restarted its own sick instance. The planning lane had already narrowed both rules to just that.
- **`TestAStartWaitsForHealthNoLongerThanWhatItNeedsMayTake`** would have passed with no wait at all. It now checks that nothing starts before the deadline.
- **The retirement's test and the drain's** are stricter than before. The fake runtime's port for a survivor is what the real one reports.
- **The run with no agent and no shim** keeps its plain assertion. By default it can still overlap the next, as the manual says. The test of `onSilence: wait` now wants the note within four minutes.
