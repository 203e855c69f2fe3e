# Making the fault run see more

The fault run judged 72 of 134 listed promises. The others named a test, a case outside the checkout, or only "the browser tests", and nothing checked those names. The logbook, sending ahead, mirrors and NAT had no rule, and retention's rule could pass without a byte being deleted.

## What was chosen

| Question | Chosen | Rejected |
|---|---|---|
| Where new clients run | In the profiles whose faults concern them. Only `mirrors` and `freeing` are new | A profile for each feature. 28 profiles fill two rounds of 14, so that meant a third round of five minutes |
| Promises such as "wrong clocks cost only time" | Existing rules, counted only in the profile with that fault. That is P38, P39, P76, P78, P79, P90 and P209, and for most of them it is bookkeeping, with nothing newly seen | Calling them held whenever any rule held anywhere |
| Proof of a fault | The step that does it records what it saw: a process in state T, a dropped packet, strace's `INJECTED`. Each profile lists those that it needs | The record of the intent. An `old` disk with no copy was an empty one, and `crash-app` often killed nothing |
| Proof of the nodes | Live processes are counted against the fleet's file, by role and site, before and after the load | |
| A search that finds nothing | It counts only if it can find. Bytes that were sent ahead must be found on the disk once they are deployed, and the app that tries its node's keys must be able to read its own file | |
| The other promises | Each names a Go test, and a test checks the names | Rules for Kubernetes, browsers and lying relays, which the run does not have |

Some of those others could be observed by a client, and still have no rule: P47, P48, P59, P64, P80, P91, P99, P100, P102, P103, P105 to P107, P112, P113, P117, P118 and P129. A clock fault counts as felt once the node is started with it; nothing reads the node's time back.

## What broke, and why

All runs were on four cores of a machine with a load of 250 to 1,100.

| Seed | What | First guess | Cause |
|---|---|---|---|
| 986549 | `space-is-freed`: no replica had freed any of 40 MB, two hours after `expire` | A leak | `depot.Grace` spares every upload, and everything after a restart, for ten minutes of the **wall** clock. So `retention`, which lasts four, has never seen a file deleted. `freeing` sleeps that long, outside `--jobs`. Scaling the grace with the clock would leave a real upload 12 s |
| 2802 | The same rule: each replica freed 19.98 to 20.00 MB of 20, but two still had a marker from the release | | In a second run, one of the 20 markers was left, at byte 1,168 of a pack whose holes begin at whole blocks. The rule asked that no byte remain, and the manual promises only the space. It asked for half the space and no marker, and now asks for 98% of the space |
| 986549 | `workers-end-too` | A worker in its own session escapes | The app's `stop.grace` of five minutes is by the wall clock too. It is now 6 s, and the rule is unchanged |
| 986549 | A restart was never answered | | The run's own: `site release` was refused for want of keepers, and any refusal was taken to mean that there was no hold |
| 986549 | A file of 17 bytes took about three hours of the fleet's time to fetch | A lost part is never sent again | It came. By reading, not traced: a part is sent again after some 45 minutes, and each new leader begins that wait anew |
| 986549 | `odd-input`: three answers of 503 | | Not traced. The ground had an election with no fault, at a load of about 1,000 |
| 734047 | Nothing, though 55 of a site's 79 exits were missing 47 minutes after a restore | | They were shown as "yet to arrive", which the rule forgave without limit. `logbook-catches-up` now waits for them |
| 333045 | `secret-is-hidden` in `released`, once apps printed a Basic header | | 2.0 does not mask that. One such line also reached the logbook, which is a known issue. In that profile, apps now print it only once the fleet is upgraded |
| 333045, 106370 | `nothing-is-stranded`: the clusters ran the upgrade some 25 s past the limit of 300 | | Other fleets and tests shared the four cores. In the second, the patch took 40 to 48 s, and was built three times among kills of the ground. With those cores to itself, the same seed took 48 s in all. The limit is unchanged |

Each profile was played at least once, but never all together, so the whole run has not been timed. `freeing` is the longest, at a little over ten minutes.

## A second reading of three excuses

| Commit | Finding | Change |
|---|---|---|
| 6b0f4397 | Right for the voter. But damage on a standby's computer excused six hours of waiting too, though the voter needs nothing of it. So did damage on a controller with no machine | Only the voter's copy excuses a wait, and a standby's from when it takes over |
| a4b7e815 | Its reason is wrong. `site restored` discards the controller's store, and leaves the machine's keeper, in the program and in the simulator. In 9410654 the image was from time 0, before the site grew, when that machine was no keeper | The machine's keeper counts as empty only if the image may be from before the growth. Where its age is drawn, the checker knows only that it is under six hours |
| bae7821d | It lets a good release stay down after any new epoch, and for any generation of the other app that awaits a decision. The manual admits that only after the loss of all disks | Left to the change that replaces the floor's excuses |
