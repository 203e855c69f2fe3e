# Runs of the independent check

Made by someone who wrote none of the product, against [the list of promises](promises.md). The machine was shared, with a load of 70 to 700 on 32 cores, so timings mean little. No run was repeated on its seed.

## The fault run

The run began with 13 profiles. Six were added for faults and requests that it lacked: `errors`, `lame-ground`, `lame-cluster`, `retirements`, `standbys` and `regrets`. A second reader found the extension no less strict, before `standbys` was added, which changes no rule. All 60 rules catch their planted fault.

| Commit | Seed | Profiles | Operations | Faults | Broken |
|---|---|---|---|---|---|
| a183a37 | 532369 | The first 13 | 10,228 | 1,243 | P22, P34, P36, P37, P53 |
| a183a37 | 662723 | Four of the new | 2,456 | 258 | P22, P71, P72, P73 |
| a183a37 | 193786 | `errors` | 940 | 90 | P9 |
| ddf2e50 | 860728 | Eight | 8,948 | 1,357 | P9, P22 |
| 9b33a0f | 943895 | `standbys` | 882 | 202 | P54 |
| b60143f | 95336 | Eight | 8,240 | 1,155 | P9, P22, P45 |
| 983f0ec | 409026 | 14 | 6,600 | 1,134 | P9 |
| e2edaf8 | 707776 | All 19 | 12,734 | 1,823 | P9, P36 |
| 46a8bf4 | 657141 | All 19 | 10,892 | 1,706 | None |
| 4988b73 | 308544 | All 19 | 11,107 | 1,693 | P22, P34 |
| 050a4cf | 913579 | All 19 | 11,615 | 1,726 | P34 |
| b17ba6e | 419888 | The first 13, by the original run | 9,616 | 1,235 | P6 |
| 3cf5487 | 186308 | The same | 8,977 | 1,198 | P22, while two ground replicas were full |
| 089d605 | 841206 | The same | 8,761 | 1,174 | None |
| 01b98e3 | 60611 | The same | 10,213 | 1,260 | None |
| 01b98e3 | 60622 | All 19 | 12,962 | 1,875 | None |
| e016d23 | 724078 | All 19 | 8,321 | 1,468 | [P9](bugs/outcome-unknown-with-nothing-lost.md); P36, where the run itself had started a machine twice |
| 9fad597 | 585304 | The first 13, by the original run | 9,680 | 1,235 | None |
| 4d697a6 | 806359 | The same | 9,270 | 1,227 | None |
| 4d697a6 | 975686 | All 19 | 12,078 | 1,825 | None |
| b359cde | 881602 | The first 13, by the original run | 9,640 | 1,256 | None |
| 36b6d56 | 664459 | The same | 9,693 | 1,258 | None |
| 36b6d56 | 382858 | All 19 | 9,258 | 1,555 | None |
| ee6315f | 40466 | The first 13, by the original run | 9,344 | 1,255 | None |
| 34ee671 | 151249 | All 19 | 13,587 | 1,886 | None |
| e723ccd | 799016 | The first 13, by the original run | 10,072 | 1,221 | None |
| 65676c7 | 532567 | The same | 9,945 | 1,197 | None |
| 65676c7 | 774168 | All 19 | 14,833 | 1,946 | [P25](bugs/old-homes-outrank-new-ones.md) |
| 4e81ac2 | 464738 | All 19 | 13,571 | 1,892 | None |
| b92b935 | 91272 | All 19 | 13,026 | 1,894 | None |

The run's double start was mended in 8a27393, with no rule or fault changed, and a second reader found it as strict.

Until 050a4cf, `errors` also took a node's descriptors away. The machine refused that call, and the run then made it under the node's own group. That went round a refusal, so the fault was taken out.

### What broke

| Promise | Seen | Cause | Since |
|---|---|---|---|
| P36, P37 | After `rollback --at` in the year 9999, `status` answered nobody | The forecast fell in the year 10000, which JSON's time cannot hold | Mended |
| P22 | One full ground replica refused sound deploys | It answered for itself, and not for the majority | Mended |
| P34 | `backup` failed when its replica was killed | It tried no other | Mended |
| P53 | A refusal was missing from the audit log | It was answered although its entry could not be committed | [Mended](bugs/refusal-not-audited.md) |
| P71 | Stateful replicas started on another's data, or on stale data | Data did not know its replica | [Mended](bugs/replica-on-the-wrong-data.md) |
| P72 | A cancel removed a running app | It returned to a staged purge that had been superseded | [Mended](bugs/going-back-to-the-wrong-thing.md) |
| P73 | A leader with no radio, or no way to the machines, stopped all delivery | It never gave way | [Mended](bugs/impaired-leader.md) |
| P9 | After 16 s without descriptors, a ground replica lacked releases to the end | Its pause doubled for each release that failed, up to an hour | Mended |
| P9 | After a power cut, history gave outcomes as `unknown` | The log learned of a newer generation from the keepers, and concluded nothing | [Mended](bugs/outcome-lost-with-a-leader.md) |
| P9, P45 | One flipped bit made a machine a copy of itself | Its `origin` file had no checksum | [Mended](bugs/damaged-origin.md) |
| P36 | An agent with flipped bits refused its own data | A damaged record named another machine | [Mended](bugs/damaged-record-names-a-stranger.md) |
| P9 | A cluster began 28 epochs in three minutes, and 42 outcomes were `unknown` | A leader that thawed took its successor for a copy and raised its stamps. Each receipt then looked like a term that the log had lost | [Mended](bugs/epoch-after-every-receipt.md) |
| P34 | `export` failed when its replica froze | It tried no other | [Mended](bugs/export-tries-one-replica.md) |
| P34 | Two deploys failed with "upload it first" while one replica's reads gave EIO | That replica counts what it cannot read as missing, and the client seems to spend its rounds of uploading there | [Mended](bugs/uploads-to-one-replica.md) |
| P6 | An emptied cluster had no good release to return to | Its last generation was a return to the last good one, which names no release | [Mended](bugs/last-good-forgotten-after-a-return.md) |
| P9 | An app stayed `rolling-out`, with its old instances up | Its generation had begun when the ground was restored from an earlier backup and all three controllers were emptied, so no disk had the release | Fixed: [rollout-whose-release-is-lost](bugs/rollout-whose-release-is-lost.md) |
| P54 | A secret was on the ground's disk, once | Not known. A machine's bits were flipped just before its log was fetched, and a flip in the value's last five bytes would defeat the mask but not the search | **Unexplained.** Damaging the masks on purpose leaked nothing. The run now records what follows a match |

While two ground replicas were full at once, a deploy that was not urgent was refused, which is the P22 of seeds 308544 and 186308. It now [gets no final answer](bugs/fault-given-as-a-refusal.md), and the `disks` profile of both seeds passes.

## The soak

| Commit | Result |
|---|---|
| a183a37 | 8 faults in 90 minutes. From minute 70 the ground lacked releases that it had saved, 24 by the end: [the collector](bugs/saved-release-collected.md) |
| ddf2e50, with that mended | 278 releases in 90 minutes, and no fault. Later changes to deletion and timers came after its start |
| 01b98e3 | 282 releases in 90 minutes, and no fault |
| e016d23 | 252 releases in 80 minutes, and no fault. Later fixes touch which releases are sent and kept |
| 36b6d56 | 253 releases in 80 minutes, and no fault |
| 422ef61 | 246 releases in 77 minutes, and no fault |
| 65676c7 | 255 releases in 80 minutes, and no fault |
| 3a52907 | 249 releases in 78 minutes, and no fault |

## The cases

| Commit | Cases | Failed |
|---|---|---|
| a183a37 | The 129 earlier ones that need no quiet machine, and their 40 second instances | Seven second instances: `far-future-time-is-harmless`, `failing-check-shows-its-cause`, `hook-and-check-are-in-artifact`, `secret-in-archive-is-not-shipped`, `timed-out-wait-gives-true-age`, `purge-passes-a-mounted-data-directory` and `ledger-of-another-fleet-is-refused`. `stateful-app-keeps-its-image-volume` could not be set up under load, and passed on ddf2e50 |
| 4ed3f36 | All 298 but the ten on backlogs | `console-loads-over-a-slow-line`: [a watch's event had five seconds](bugs/watch-cut-on-a-slow-line.md). It passes on 9fdc262 |
| b17ba6e | The same 298 | None |
| e016d23 | The same 298 | `set-id-file-gives-no-other-user`, at a load of about 600, with output that suggests that it could not be set up. It passed alone |
| 3749940 | The ten on backlogs | None |
| 4d697a6 | The 298 | `ground-notices-a-lost-generation`, at a load of about 250: a number was given again after two ground disks went back. The case allows 15 s for the report that shows the loss, and why none had come was not traced. To look for a regression it was then run six times each on 8d40d25 and 78901ba, and passed |
| 422ef61 | The 298 | None |
| 478c702 | The 298 | None |
| b92b935 | The 298 | None |

That case loses two of the ground's disks at once, which is more than the promises assume. The three then look just as if only the empty one had been lost, so nothing but a report can show it. With the case's pause of 15 s taken out, the number was given again in both of two runs, one with the relay frozen until the deploy. Each time a report then came, `audit` showed `ledger-went-back`, `history` called the deploy failed, and `wait` exited with 4. A deploy waits for the ground's leader, so a start that takes the whole pause is enough. With one disk lost it cannot happen: a number is given by a committed command, which two disks hold, and a replica that starts reads both the others. Where it cannot, the vouching makes the numbers jump.

## Drawn seeds

| Commit | Seeds | Failed |
|---|---|---|
| ddf2e50 | 1,500 from 81,000,001 | None |
| 1e83a70 | 1,500 from 82,000,001 | Ten. Nine were [an order that was never acknowledged](bugs/order-never-acknowledged.md), and 82001242 is below |
| 4ed3f36 | 2,000 from 83,000,001 | 83001102, [a fault of the checker](bugs/hold-over-a-lost-proof.md), which passes on 4988b73 |
| 4ed3f36 | 1,000 from 8,400,001 | None |
| e1471eb | 1,000 from 1,600,001, and 1,000 from 600,001 | None |
| 050a4cf | 1,000 from 85,000,001 | None |
| From 0ea41b3 to 045eeb5 | 37,000 from 90,000,001, 500 at a time on the newest commit | 90000332, mended in cef12ec. 90019089 and 90023640, which follow [an override](bugs/override-gave-up-too-much.md); the second now passes |
| From 36b6d56 to edd9720 and just after | 23,000 from 92,000,001, in the same way | None |
| From 65676c7 to b92b935 | 26,500 from 93,000,001, in the same way | [93013325](bugs/slow-clock-expires-a-fetched-file.md), mended in ab40648. [93025915](bugs/full-leader-holds-up-a-new-epoch.md), which is open |

Two seeds still failed on 9fdc262. Their logs suggest that both lie beyond the manual's assumptions.

- **82001242.** Two ground disks go back at once, while the third replica is cut off and a deploy is in mid-commit. It was [a fault of the checker](bugs/unanswered-op-lost-with-two-disks.md).
- **70008658.** After the crew's override, an older generation starts, which is among the known issues. Its hook no longer runs again.

## By hand

On ddf2e50 with real processes, once each. All held.

| Promise | Tried |
|---|---|
| P30 | A restart, a request for logs and two deploys, queued with the relay off. Both requests were answered, and each replica started once |
| P48 | With the relay off, rows became `OVERDUE` and alerts began |
| P61 | A plain deployer's volume, device, capability and Kubernetes app were each refused |
| P70 | Seven unsafe or overlong archive entries; an overlong name, spec, secret, note, grace period and file |
| P81, P82 | An unchanged folder, one bad file, an emptied file, an empty folder, a mistyped one, and a prune beside another folder's app. The pruned app's data was kept |
| P83 | A file came back exact. Links that lead out, `..`, a pipe and a directory were refused |
| P84 | A webhook that failed every third post, while each replica was killed in turn. Every event came, signed and in order |
| P85 | A restart whose instances died exited with 4, and said why |
| P93 | Killing two agents started no instance again |

On 327cbab, a patch between folders of real programs and archives rebuilt them exactly (P68). `status-flood` broke no promise in the simulator, with status 3 minutes late at worst (P16).

Not tried here: real power cuts (P2), root containers and sign-on (P61), and P49, P65, P66 and P86, which rest on the project's own tests.

## After the five rules

The run gained real standbys, the profiles `released`, `owned` and `homes`, and thirteen rules.

| Commit | Check | Result |
|---|---|---|
| 9525ade | Fault run, seed 74259 | P9 broke in `disks`: a replica with an emptied disk rightly waited for a decision, which the run's operator now makes. P36 broke in `released`: a 25c844c replica got SIGKILL 0.4 s after its start, before any fault. The sender was not found |
| 47474f2 | Fault run, seed 981891, all 22 profiles | Nothing broke in 15,500 operations and 2,192 faults. It exercised 63 of 124 promises. A loaded 25c844c fleet upgraded, went back, upgraded and was raised |
| 47474f2 | 4,500 fresh seeds, of a sweep of 5,000 | Two failed. 731401363 is the checker's: the simulated crew retires machines after a refused override, and the rule does not see that. It is not mended. 731403701 is a known issue; it passes with its IP links taken out, which may only change its timing |
| 47474f2 | `backlog`, at a load of over 300 | Two cases failed. They compare timings, and need a quiet machine |
| 25c844c, 58466b9 | Soak, 76 minutes each | No fault |

## After slices, bearers, builders, small sites and signed builds

The machine's load was between 70 and 320 throughout, on 32 cores. The run gained two profiles. `replans` moves clusters between relays by changes of the plan. `bearers` kills a ship's free bearer, and has the firewall count the bytes of the one with a budget. Its budget ran out about a quarter of the way through, so later outages tried only the count.

| Commit | Check | Result |
|---|---|---|
| 9d2d647c | Fault run, seed 269919, all 24 profiles | Nothing broke in 17,963 operations and 2,359 faults. `released` could not go on: see below |
| 9d2d647c | `released`, mended, on the same seed | The fleet upgraded, went back, upgraded and was raised |
| 9d2d647c | `replans` on seed 641247, `bearers` on 310174 | Nothing broke. 22 changes of the plan arrived, and 3.46 MB of a budget of 4 MB crossed. A first `bearers` did not start, for a slip in its firewall rule |
| 6afc4aa3 | Fault run, seed 407441, 12 of the 26 profiles, with `released` and the two new ones | Nothing broke in 11,764 operations and 1,841 faults |
| 9d2d647c | The cases, but for `backlog` and `scale` | 363 passed and 11 failed. Nine are for work that is not done: two in `delivery`, six in `owner`, and `retired-site-frees-its-releases`. The other two are below |
| 6afc4aa3 | `backlog` and `scale` | 20 passed. `quiet-watch-is-quiet` failed |

**`released` was wrong.** It upgraded the ground alone, and then sent the other sites an unsigned upgrade from the command line of 2.0. The new ground rightly refused that, but advised a key that this command line ignores; it now says so. Signing with the new command line failed too, since the lab of 2.0 keeps no `authority.key`. The profile now does as the changelog says: one deploy in waves, which the ground of 2.0 takes. It asks the same of every node after each move. So no profile sends a signed upgrade to sites that still run 2.0. Nobody else has checked this replacement.

**`link-that-answers-nothing-raises-an-alert`** had no alert after 180 s, at a load of about 250, and so had 7d2481f at the same time. Eleven copies with more output, mostly at lower loads, all alerted. Pausing the ground's leader for 4 s, 75 s into the outage, gave the failure exactly: the age of an outage lives only in the leader's memory, so the alert came between 192 and 204 s. The failed runs left no logs, so that they had an election is inferred. It is a known issue. In one of the eleven, where the link was cut before it had ever answered, a sound follower was called deaf from 80 s on. That was not traced.

**`one-computer-put-back-is-noticed`** cannot be set up as written. It stops apps through `machine/0/node.yaml`, and a site of one computer now has one node for both roles. With that node's file in its place and nothing else changed, it passed three times of three, with the alert `cluster-went-back`.

**`quiet-watch-is-quiet`** was sent 6.9 MB after a first status of 7.5 MB, at a load of over 150. Two copies that logged each second, at about 60, were sent under 0.05 MB. The cause was not found. The size fits most rows changing once, or a first event that came after the case's 10 s.

## After the last fixes

All on fc295256, side by side, at a load of up to 180 on 32 cores. The checker wrote none of the system. Time cut each run short, and these are the results after ten minutes.

| Check | Result |
|---|---|
| Fault run, seed 561787, 24 of the 26 profiles (`growth` and `calm` had not ended) | Nothing broke in 17,368 operations and 2,550 faults. It exercised 66 of 127 promises. `released` upgraded, went back, upgraded and was raised |
| 1,000 seeds from 9100001, of a planned 5,000 | Two failed: 9100759 and 9100613. Both are now known issues, with no test |
| The cases, but for `owner`, `backlog` and `scale` | Of 368, 237 had passed and three had failed, all expected: the two on fixes in `delivery`, and `retired-site-frees-its-releases` |

**9100759 strands an app, and does not say why.** A stateful app has three replicas. Machine 1 is retired and enlisted again, and keeps replica 1's data. The cluster loses every other disk three times, and a deploy asks for one replica. It stays `rolling-out` for 73 hours with nothing running, no note, and not stuck. A build with a print showed that the homes stay forgotten. By the code, `homes.Recall` will not decide while left data belongs to a replica of the target *or the last good version*, so `find` gives no home. `Doubts` is asked only about the target's replicas, so the question for the operator disappears as the deploy begins. The bug loses no data. The saved case passes on 7d2481f, which may only be timing.

**9100613 leaves an old instance running.** Machine 1 is cut off while generation 2 replaces a service by a job. The cluster loses its record before it can stop that instance, and generation 4 waits for a needed app for good. A record that is behind the ground's floor gives no such orders (`Behind`, in `cluster/rollout.go`), so generation 1's instance runs on. Status counts it as old, says stuck, and says what to do. The saved case fails the same way on 7d2481f.

**The replacement in `released` (c0255842) was read by a second helper.** Its checks are as strict: each site must show the generation, each node must run the program, and no rule changed. Its time is tighter, since the ground and the other sites now share one 300 s. It covers less in one way: no upgrade is submitted to a new ground for sites still on 2.0. `TestThisVersionMixesWithTheReleasedOneInEveryRole` does that for a cluster, without load or faults. The two 15 s pauses with only the ground upgraded are gone too, but that mixture still arises between the waves and on the way back.

Seed 9100759 came from the fix for data that a replica has left, and was mended after that run ([drawn-commands.md](drawn-commands.md)). Its case is saved.

When those runs were stopped, the fault run (seed 561787, all 26 profiles) had broken nothing, and 302 of the 305 cases that had run passed; the other three are of later work. Of 3,007 seeds, three had failed. In 9102583 a replica's machine is wiped after an override, and the replica starts there empty with no alert. The guess that the override had lost the note of its data was nearly right. The home was recalled from the data's tag in one record, and noted as written in the next, and the wipe came between them. They are now one record, and the replica waits with a doubt. That fix too came after the outside runs. 9100613 is saved as an expected failure.

## What was left at 16eeec2

**P44 on seed 683164 was the product's.** The saved record has it: the last report showed one healthy instance in a rollout, and then every node lost power. The two controllers that returned had no leader, and asked for an epoch. Status took the healthy count and the time from that request, but the count of old instances from the report before, and a stuck rollout shows their sum. It now takes both from the request. A test of `status` has the same steps; the profile was not played again.

**The old instance of 9100613.** A record below the floor gave no orders at all. A settled one now gives its plan's stops, which cannot break the order. Stopping every old instance was rejected: one that is to be replaced may be all that serves, and nothing can start in its place. So that one still runs on, and status counts it as old.

**A removal that is called off after a lost log.** What it had spared was only in the log. The keepers now hold it. That alone gave the right release and no instance, since emptied controllers kept the release only if they had it. They now copy it from a machine while the removal lasts.

**A grown site's first computer.** A leader may not report until the keepers have recorded that it leads, so the first word was the epoch request, after ten minutes. Asking sooner was rejected, since the answer bars hooks. So was leaving that computer's machine out of the keepers: with a machine on each of two controllers, three keepers would be left, and all would be needed. The leader now sends its problems after 30 s, in a request that asks for nothing. The site still begins nothing meanwhile, as its manual says.

**16eeec20, e064a176 and 62dbd34d were read by a second helper.** No test is looser: the two cases that they saved run plainly now. One doubt, from reading only: after 62dbd34d, a deploy with fewer replicas settles the homes while a higher replica's left data is still on a machine. `data-lost` is raised for it, but says that no machine has any of its data.

## Hotfixes, probation, changes and retention

On 306285b6, at a load of 300 to 550 on 32 cores. The checker wrote none of the system but the fix below.

| Run | Result |
|---|---|
| Seed 158546, the 26 earlier profiles | Nothing broke in 17,955 operations and 2,615 faults. It exercised 67 of 129 promises |
| Seed 752133, the new `shipping` | **P128 broke.** The new rules held: 60 hotfixes and 53 changes were whole or absent, 47 starts of hotfixes had the right code and command, and 63 starts followed their migration |
| The same, with the fix (d0824416) | Nothing broke in 523 operations and 186 faults. A seed does not fix the timing, so the unit test is the evidence for the fix |
| Seed 752133, the new `retention` | Nine rollbacks worked, but the profile's proof failed: the audit log had no `expire` |
| The same, with an app that is removed | Nothing broke in 541 operations and 148 faults. Eight rollbacks worked, and each of those apps ended with two releases |

**P128 was the product's.** A release that exits after four minutes passed a probation of ten, and opened the next wave. Its first and third instances exited. A power cut ended the second, and an emptied disk the fourth. Only the agent knew that the release kept relapsing, so the fifth looked sound, although the leader's record had both exits. Now, if the machines that run a release do not know of both its exits, its instances must last for a whole probation or an hour. The agent's own wait, twice the longest healthy spell, would have needed a new stored field.

`probation-holds-the-wave` is unchanged, and asks more than the manual promises. If faults end nearly every instance before it can exit, the running time adds up with fewer than two exits, and the rule would break. No run has shown that.

**The failed proof was a wrong guess from the manual,** which said that the audit log has each release that goes. One that newer deploys displace has no entry. The manual now says so.

**What these profiles see little of.** Under this load, only 2 of the first run's 27 killed submissions had been saved, both of them hotfixes. No rule judges a group's wait for all its apps, its revert, or a hotfix's hook. In `retention` the ground loses no disk, and the rule does not tell whether a rollback's bytes came from the ground or were still on the cluster.

## The directed cases, with hotfixes, probation and changes
At 7a42adb9, 372 of 374 passed under a load of 75 to 380; `backlog` and `scale` were left out. Both failures also occur at 16eeec2. With distant replicas a save took 1.24 s against 1.2, and 1.17 to 1.24 s in reruns of either build. In Firefox's case, the first `status` against a starting ground abandoned a TLS handshake, which the case takes for the browser's refusal: 1 of 14 reruns, and 2 of 14 on the older build. At 32435702, the 240 that there was time for all passed.

## Files, outboxes and the ground's regions

On 620e6d6c, at a load of 300 to 650 on 32 cores. The checker wrote none of the system but the two fixes below.

| Run | Result |
|---|---|
| Seed 671615, all 32 profiles, 15 minutes with `--jobs 12` | **P240 and P202 broke,** and 113 held, in 19,704 operations and 3,252 faults. 35 are left to tests |
| Its `released` | Upgraded, went back, upgraded and was raised. Each upgrade took about two minutes at most, of the five allowed |
| Its `odd` | Held, so the three 503s of seed 986549 are still untraced |
| With both fixes, seed 509976, only `shipping` and `mirrors` | Nothing broke in 701 operations and 268 faults. A seed does not fix the timing, so the unit tests are the evidence |
| With both fixes, the first 90 seeds from 67100001 that draw Files | None failed. Nor did the 44 of `--draw 60` that there was time for |

**P240 was the product's.** Commit 18's model began while commit 17's code was still rolling out. Model 17 was thus on probation, and 18 inherited model 16 as its fallback. Code 17 passed a second later. When 18 failed, code 17 ran on model 16 until the next sound commit. The simulator's rule has no case for a model that is *older* than its code.

The two must drop a commit together, or keep it together. A test tries gaps of up to two minutes between the commits, and needed three changes:
- The next Files wait until only other apps keep the user's next generation from beginning.
- Once they have begun, the user's present generation gives way and cannot pass, for up to 15 minutes.
- Files whose user has just passed record that before the next begins. The first two changes alone left 5 of the 12 failing cases.

| Not built | Why |
|---|---|
| Always wait for the verdict | A commit that mends the last one would wait out its probation |
| Let old code keep whatever files it has | It could keep a model that it was only vetting, and a loss of disks would undo it |
| Store the dropped generation, and make it the fallback if its code passes | It would mend the rest too, but needs a new field in the keepers and on the ground |

The rest is a known issue: another app fails or delays the second commit. Its failure has a test. The delay, and another user's probation, are from reading only.

**P202 was the product's.** After a restore, three exits were missing from a logbook that was called complete. Its one gap said that events were lost, though no controller had lost a disk, and ended just before them. The site's controllers had started 22 times, and a site listed only its 16 newest streams, so the ground never asked for the others. By the gap's start, this stream had begun with an old event, which made it seem the oldest; the disks were not kept, so that is inferred. A test with 70 processes got back 16 events of 70.

Now the leader's own stream is always listed, and 16 older ones in turn. Listing all would not fit a parcel. With over 32, the ground can still say "complete" before the oldest have had their turn, which is a known issue. The gap had ended at the next page's first event, which can be one that came late. It now ends at that page's last.

## Two runs at once, on an overloaded machine
Both ran all 32 profiles on b3a9f198, side by side and beside other checks. The load was about 1,300 on 32 cores. **Neither is clean.**

| Seed | Operations, faults | Broke |
|---|---|---|
| 738291 | 10,740; 2,331 | P9 and P34 in `upgrade`, P125 in `bearers`, P135 in `lost-regions`, P36 in `retention`, P210 in `disks` |
| 845067 | 10,887; 2,301 | P9 in `upgrade`, P84 in `owned`, P135 in `lost-regions`. `disks` did not finish, and no builder made a patch |

- **P210:** one file came home with other bytes. The app wrote it during the second in which the run was flipping bits in that machine's files, with its agent down. So it was probably damaged before Lodestar saw it. The copies were not kept, so that is not proved.
- **P36:** a controller got a SIGKILL that the run did not account for. It was not traced.
- The others are limits of time, or an alert that was not posted by the end. They held on seed 671615, so the load is the likely cause. None was traced.

Running both at once was a mistake: it left no time to tell the load's effects from the product's.

## Seed 5281, with the fixes of 3.1
All 32 profiles ran on 9a686bfc, under a load that reached 480 on 17 cores. **It is not clean.**

| Profile | Broke | Cause | New since 3.0 |
|---|---|---|---|
| `disks` | `loss-is-told` | The rule was wrong, and is replaced | No |
| `upgrade` | `converges` | A patch was built too late. It stays open | No such change was found |
| `crashes` | `logbook-is-complete` | The product's, and [fixed](bugs/exit-before-a-stop-is-logged.md) | No |
| `owned` | `alerts-are-posted`, `refused-event-is-passed`, `ends-are-posted` | The webhooks' queues had not drained | No such change was found |
| `restore` | `sound-is-saved` | A restored ground now suspends secrets | Yes |

**`owned` was behind.** The plain webhook took 32 events in its first 222 s, and 135 in the last 68. Its last post was at the run's end. Each post waits for a commit, and the load is the likely cause of that pace.

**`restore` lacked a step.** Its operator now runs `keys resume`, as the manual says. A deploy may be refused for suspended secrets only between the disaster and that command.

**`disks` lost no data.** The replica's first start after a purge was on a full disk. Its empty file for generation 9 was there, so it said that it had written. But its name, in `owner`, needs a block. The next start read no name, though it found generation 9's file. After a start on a full disk, the rule now asks for the same oldest file. It passes that record, and fails if the file is taken out of it, or with its planted loss.

**`upgrade` was late, and not stuck.** No patch of the whole program was finished in the first five minutes, in which the ground's replicas were killed ten times, upgraded themselves, and went through 22 terms. A build does not outlive its process, so earlier ones were probably cut short; only a finished one is logged. The last took 122 s, and ended about 160 s into the 180 allowed. Both relays proved the program just after the last status, and site-02's first controller had begun it. Why the build took so long is not traced beyond the load, and 3.0 was not run for comparison.

**In `crashes`, the machine was being drained.** That its stop fell between the command's end and the exit is inferred from the code, since stops are not logged. The unit test is the evidence for the fix.

## Seed 958799, with narrower excuses

All 33 profiles on 3a61b8c0 broke no promise, in 22,176 operations and 3,302 faults. They include `third`, in which a fleet of 3.0 upgrades and goes back. Each of the 125 rules caught its plant. Other work took the load to about 260 for part of the run.

The rules now judge stateful replicas on sites that have lost a disk, and excuse no restart of an older generation. An empty start needs a decision that came before it, if the replica was waiting for one. A gap excuses a missing exit only where the site had a cause for one.

## Seed 736400

On 66cc4e5b it broke no promise, in 25,298 operations and 3,458 faults, and each of the 125 rules caught its plant. One step failed: no node felt the one bit flip of `builders`.

## The two rules that seed 770728 broke

[The run](checks-of-4.0.md#the-fault-run) is not replayed here, and both changes come from reading its account and the code.

- **`doubt-has-cause` was wrong.** `left` is said of the machine that still has the data, once the site has forgotten the replica's home (`leftBehind`). The rule wanted that very machine to have lost its disk. It now wants a loss in the site since the replica last started there, which is less than `rival` is allowed.
- **`logbook-is-complete` found a bug, and could not have seen its fix.** The exit now has its status. Its last words are still lost with the full disk. There, and only there, the rule takes an exit with that status, on that machine, within two seconds.

## The rules that seed 571908 showed to be wrong or idle

[That run](checks-of-4.0.md#after-tickets-carriers-compose-and-patches-in-parts) broke one rule wrongly, and hardly used its builders. Someone who wrote none of the product repaired it.

- **`hook-first` was wrong.** Its record shows 98 starts of releases whose files had no hook. The rule now goes by each release's own file. That is stricter too: an app whose every hook was skipped had passed, and so had a hook that no file named. Each has a plant.
- **`history-true` was too wide.** `replaced` is now wrong once status has shown the generation past its probation, or a later wave has run it.
- **Builders had no work, since every patch seemed brief.** A replica keeps one that is priced under a second. In `builders`, the ground chose a quick effort for the 400 kB of text. In `sharing`, an upgrade is priced by its changed chunks, and 1 MB of those is cheap, though such a patch took 5 to 10 s on a busy core. Only first installs left the replicas. The writers now change a byte in every chunk of up to 3 MB, and the ground has one core for each replica. Builders then made 25 and 18 patches, where they had made 1 and 3, and 11 of those were urgent. A profile fails as a step if they make fewer than six.
- **The plant that was not caught, and the rule that was never tried,** were both `replica-checks-urgent`, for that cause.
- **The flip that nobody felt** struck a builder that had just been emptied. Faults now strike the one at work, and a flip that finds no small file takes a large one.

The manual's promises were then listed again. [P800 to P806](promises.md#older-programs-losses-commits-repeating-plans-and-samples) are new rules, and P99 and P101 gained some. [Eight more](promises.md#promised-by-the-manual-and-judged-by-no-rule) had no row, and have only Go tests.

| New in the run | Its first result, on 04c390cd |
|---|---|
| `exits`: faults aimed at a canary's exit | **P101 broke,** both times that the agent was dead across the second exit. With 9e65e7d2 it held under 16 such faults |
| The same, with the agent cut off | **P128 broke once.** A leader counts a silent machine's last word for three seconds of the wall clock, which the run's clock makes 150. The second exit was 120 s before the probation's end. That is the limit of noticing a death, so the profile now leaves 240 s |
| `passes`: a plan that repeats, and the samples' budget | **P806 broke.** Each new leader began with a whole day's budget, and 14,176 samples came unasked in 2.8 hours. With f18028cd, 4,208 came in 3.4 |
| `rewinds`: sites that are put back, or lose unreported outcomes | One false find, of the run's own: it looked for a start only after the last node was up |
| Commits that take an app along, in `owned` | Held |
| Reinstalls from 2.0, 3.0 and 3.1, after `released` has raised its fleet | Held. The seed says which package meets a whole site, part of one, and a relay, so one run has three of the nine cases |

The budget is judged from outside: each sample has 49 random bits, so the count that the ground shows gives the least that can have crossed.

## Two more rules that were wrong

- **`known-layer-stays`, on seed 86486.** The layer was last in the eleventh release back. The ground searches twelve, but by default keeps ten, so the manual's "twelve" had been false. It now says ten. The profile keeps twelve, and the rule is unchanged.
- **`right-release`, on seed 445145.** A site was put back and told. Generation 15 then began with its hook `unknown`, and 16 displaced it before any start. A rollback that named no release went to 15's, and ran its hook first. That is the deploy before the latest, which the ground named for the other site too. The rule allowed a displaced deploy only if it had seen its hook. It now also allows one that history calls `unknown` after a lost disk, under the same bound on how far back. Two plants lie just beyond that.
