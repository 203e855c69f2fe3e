# Testing alerts, waves, forecasts, warnings, waivers, and a purge beside a fetch

All on `lab up` fleets of real processes at 20 times speed, unless marked as read. Each fix has a Go test.

## Found and fixed
| What was done | What happened | From a new fix? | Now |
|---|---|---|---|
| A purge was staged, and a 40 MB dump then fetched | The purge deleted the snapshot in mid-transfer. **No copy was left** | No; the fix had missed it | The cluster holds the purge while a fetch is open |
| A canary exits every 40 s, out of contact | After 11 or 12 starts it was reported 1/1 healthy, and the wave opened, with the ground and without | No; missed | Its agent counts relapses. After 46 starts, neither wave had opened |
| Every agent was away for 160 s between contacts, beside running instances | "It was down" was posted for both apps | **Yes** | Nothing is posted |
| A power cut of five minutes between contacts | Nothing was posted | No; missed | Posted |
| A power cut in contact | "Down" stayed for some ten minutes after the app was back, at 25c844c too | No | The report that ends such an alert is urgent |
| Read: a dry run of a new file, after edits as large | A quarter of its size, in the fixture | No | Growth counts in full |
| Read: a release for another processor, by the API | No warning | No | `wrong-processor` |

## Choices
**The purge.** The ground could refuse a fetch while a purge is saved. That would deny the last dump to whoever staged a removal for next week,
so the cluster waits. A fetch that arrives after the purge has begun is still answered with no data.

**Flapping.** Each proof clears a trial, so nothing remembered a crash. The leader could count, but a new leader would hand out the ticket at once. So the agent does.
A fixed quiet time would either pass a release that dies every 20 minutes, or hold a mended canary for an hour; twice its longest life between relapses does neither.
The count is in memory, and starts again with the agent. A canary in contact still opens its wave at its first proof: that is what `minHealthy` is for.

**Outages.** Sampling reports for "0 healthy" cannot tell a silent agent from a dead app, and no leader sees a power cut. But some leader sees every outage end: an instance
becomes healthy, and no other is. That moment goes in the app's record, at most once in five minutes. An instance that outlived its agent is never seen to become healthy.

**Dry runs.** Counting new paths would need a new request, and would overstate every renamed layer or bundle. Net growth needs neither. It overstates a new file that
compresses, as a first dry run does. It misses one that replaces a deleted file of its size.

## Tried, and sound
- No alert in 11 steps of scaling, upgrades with `maxUnavailable` 1 and 3, restarts, a rollback, a removal and a reinstall. None when agents, controllers or both restart at once.
  Agents that are all away for 40 s in contact do raise alerts, with `machine-down` or the keepers as their cause.
- `rollout waive` behind a paused, a staged and a stuck required generation, on a paused generation, and between two required ones. No waived release started.
- `apply --prune` with a chain of `needs`: it warned when a user stayed, and not when the user went too or dropped its need.
- Ten fixes of the author's were taken out one at a time, and a test failed for each.

`--tolerate` and `waive` over a pause that a restore has lost were mended meanwhile, in 42849ce. No real fleet at level 2 was tried. There the ground goes by
outcomes alone, and a purge deletes its copies, as the manual says.

## Second reading
`TestETA`, `TestAFileIsFetchedFromTheCommandLineAndTheConsole`, `TestAFileLeavesTheGroundsDisks…`, `TestConsoleListsAndCountsEveryTroubleWithCausesFirst` and the renamed
`…FilesGoOnceTheClusterHasPurgedTheirApp` are each as strict as before, under rules that rightly changed. Only `fetch --help` had promised that a purge deletes the ground's copies.
The changelog has that under breaking changes, and no earlier case joins a fetch with a purge.

## Afterwards
- **An agent's restart forgot its canary's relapses,** which were only in memory. The count and the longest life are now in the stored slot, in a field that 25c844c skips. The wait for steadiness begins anew at a restart, since nobody watched meanwhile. Shown on the rig.
- **A refusal named a cluster that its caller has no role on.** `Caller.CheckTargets` names one only if the caller typed it or can see it. The audit stores refusals, so inside `Apply` this is a rule of level 3: until the raise, a refused steering, request or set membership can still name one. Submissions and `apply`'s comparison are checked in the proposer, at any level.
- **The dry run of a file that replaces one as large** was read, and left. With no sample, it looks the same to the ground as an edit that touches as many chunks.
