# Attempts to break the fixes

Each was made by a model that had not written the fix. "Who" names its area. "Read" means that the diff was read and nothing was run.
"Sim" is 600 fresh drawn seeds (7100001, 1000501, 2000501, 10000501; 150 each, 0 failed), the first at b60143f and the rest near 159b2a0.

| journal/bugs/ | Who | Tried | Result |
|---|---|---|---|
| saved-release-collected | review | Read: holds, barrier, start-up, media's day. Sim | Nothing found. Not run on the real clock by me |
| error-taken-for-damage | review | Read, and every other place that deletes on a failed read (packs, blobs, filekv, media inbox, instance records, data tags, program state) | I found nothing; other lanes later fixed two that I had passed over (instance records, tags) |
| backup-and-restore-lose | review | Read. Real processes: `backup` twice, each version's client against the other's ground. Ledger model with restores and vouchings | No number reused. A ground that lacks a release for good writes one more `.partial-N` at each backup |
| superseded-purge-deletes, going-back-to-the-wrong-thing, pause-without-effect, wave-opens-after-a-rollback | review | Read. Random model of two clusters, both levels (about 31,000 whole histories). 29,576 random unraised commands replayed on 7496711's ledger, and 5,277 again at 050a4cf | No cancel removed a running app, no withdrawn purge ran, and the two ledgers' states were equal. Pauses and waves were played, but checked only for faults |
| apps-that-a-restore-forgot | review | The same model | **Broken:** `explain` of a lost app met a nil pair (an internal error). Fixed by ground in 4ed3f36 |
| replica-on-the-wrong-data, start-on-a-machine-that-does-not-fit | review | Read. 4,000 random stateful histories and 2,500 mixed ones on the controller's rig | **Broken:** becoming stateful again stopped 2 of 3 good instances and set their data aside. Fixed by cluster in 94c7e53, and rerun. Smaller, sent to cluster: data set aside outlives a purge that its machine missed (read); a first Kubernetes deploy fails if its machine is away across a restart of the controllers (run). Both fixed in e52a90b (read). Real processes: a stateful container on a fixed port through four users, hooks, three retirements and a purge held |
| rollouts-that-never-ended, status-named-what-did-not-run | review | The same histories. Four reboots of each machine under a hold | Every history settled. Reboots are not counted as relapses |
| crew-revert-undid-too-much, override-gave-up-too-much, controls-lost-with-every-keeper, floors-of-a-failed-declaration, fetch-before-the-slots, upgrade-from-an-old-disk, generation-judged-by-older-starts, files-checked-before-the-stop | review | Read. Sim | Nothing found |
| kubernetes-objects-in-use, kubernetes-purge-leaves-claims | review | Read. Real API server | **Broken:** a purge spared a kept or used claim, and deleted its volume. Fixed in 079b1c9 |
| kubernetes-removal-without-its-machine | review | A purge and then a deploy, with one or both machines off, and with the API down | Held |
| kubernetes-404, kubernetes-handed-over-objects, kubernetes-job-in-mid-run | review | Read (the first only in its journal and tests) | Nothing found |
| purge-crosses-a-mount | review | A tree 2,500 deep | **Broken:** 794 MiB, by the square of the depth. Fixed by agent in 159b2a0 |
| upgrade-loses-a-site | review | Read | **Broken:** a failing disk counted against a sound program. Fixed by agent in 159b2a0 |
| root-container-keeps-the-data, hook-takes-the-data, strangers-answer-is-health | review | Read. That run on real processes (no stranger on the port, no failed release) | Held |
| app-gains-rights, log-holds-up-its-node, agent-text-that-cannot-be-sent, foreign-data-stops-the-ground, order-never-acknowledged, outcome-lost-with-a-leader, damaged-record-names-a-stranger, host volumes (bb5fae2) | review | Read | Nothing found |
| log-outlives-its-mask | review | Changed secrets under a full disk and syncs of 2 s and 12 s, with and without a hook | **A new cost:** with a full disk and no hook, a stateful replica is stopped and stays down until the disk is freed. Recorded, not fixed. With 12 s syncs a hook did not begin in 2 h, while the old release ran on; whether that is new was not checked |
| first-scheduled-run-is-lost | review | A job removed and deployed again, whose leader dies as it settles | **Broken:** it ran off schedule. Fixed in 715320c |
| controls-lost-with-every-keeper (bd462ab) | review | Epochs of the size that follows a vouch | **Broken:** they overflowed the revision, so old controls lifted a hold. Fixed in 715320c |
| restore-lowers-levels, and the other fixes from d6c448c to 2295483; b1e0628, 8b27a9a, 4988b73 | review | Read | Nothing found |
| export-holds-back-too-much (9afafe6) | review | Read. Its cases at 10b8395 | Pass |
| body-outlives-its-response | review | Read; a test | **Broken:** the same race over a manifest's hash, whenever a client went away in `/begin` or `/missing`. Fixed in 8703af8 |
| The tests added up to 327cbab, outside `cmd/lodestar` and Kubernetes | review | Six times each, with `-race` on two cores, at a load of 130 to 200 | All 40 packages passed. Those added up to 10b8395 passed four times |
| file-read-as-another | review | Real lab: 13 whole, cut and joined archives, and 6 odd YAML files | Held. Two zips of equal layout, joined end to end, are read as one (contrived) |
| oversized-notices, imports | review | Read | Its test of another fleet's media had been overwritten by a later file of the same name. Restored in c211360 |
| naming-a-release, views-past-a-role, refusal-not-audited, small-requests-large-costs, rollback-permissions, json-controls, mistakes-taken-for-success | review | Read. Real lab: about 50 commands of each version against the other's ground, with a token for one app | No command was refused for a query key or an upload |
| one-request-two-answers, export-holds-back-too-much, forecast-ignores-known-waits, wait-behind-a-halted-wave, recall-lost-with-its-leader, small-wrong-answers-of-deploy-and-wait, accepted-release-cannot-start | review | Read (forecasts only in part) | By reading: while the ground is mixed, a dry run's second try carries `added`, which a 7496711 replica refuses if it is the one to answer. Repeating the command is enough |
| impaired-leader, slow-disks-elect-nobody, patch-fails-its-node | review | Read. Sim | Nothing found |
| silent-cluster-fills-a-relay, routes-that-never-deliver, repeated-notices-fill-links, new-relay-is-not-heard | review | Read. Sim | Nothing found. Directed runs are below |
| Issue 26: keepers, standby controllers | cluster | Ran, on the controller's rig (simulated; at about 561dbaa): 1,650 random histories on 1 to 12 machines and 18 on 200, with 0 to 2 standbys: deaths, partitions, freezes and full disks, then a power cut or two wipes aimed at the change of roster; after healing, a deploy must settle with the hold, drain and retirement intact. Directed tests with every keeper emptied. Read: keeper/, known/{roster,site}, membership, standby, member, recovery, declare, override, controls | The histories all held. **Broken:** a non-keeper's old controls lifted a hold once every keeper was emptied. Fixed in bd462ab, but for one shape (knownbug) |
| Issue 26: waves that open locally | cluster | Ran: directed tests on the rig (a replay after a lost log, behind a rollback, removal, wave and deploy), and the simulator's wave tests. Read: cluster/waves, ledger/{gates,withdraw}. No real processes, no ground restore, no clock jumps, and not jobs | **Broken:** a superseded gate opened on a replay after a lost log. Fixed in 8b27a9a. By reading only: a gate superseded solely by a *staged* deploy whose time has come is still not recorded; and a canary that loses its log no longer withdraws its ticket itself, so only the ground shuts that gate |

## Changed tests

| Change | Verdict |
|---|---|
| Waits for the ground, for a log after a restart, for a copy's naming; scrub after the damage; instance IDs; nginx's address; process numbers | As strict |
| Test apps' deadlines raised to 5 h of fleet time | As strict: none of those tests is about a deadline, and `patience` still bounds them |
| `TestDeployAndExplainNameTheDearestFiles` asks one replica | Narrower. A hedged answer does lack that advice; the journal says so. Accepted |
| The relay's upgrade test waits for custody first | No assertion lost. It no longer upgrades in mid-transfer, which the simulator still does. Accepted |
| `TestAChangeOfRuntimeTakesItDownOnceItHasWorked` allows the same withdrawal twice | Accepted: it is idempotent, and any other still fails |
| Privileged rollback, merged `resources`, an exported intent, a missing health check | Each asserted the old behaviour, and now asserts the new. Each user-visible one has an upgrade step |
| `TestNoRequestStopsAReplicaOrALaterRead` sends only known keys | Needed, or its odd values would reach nothing |
| The simulated crew goes on to the next controller | As the command does |
| The checker: a hold over a lost proof keeps the release before good (seed 83001102) | The round's one new excuse. It needs a hold and a fault within the proof's minute, and ends with the hold. A little wide: it counts faults that lose no instance. Accepted |
| The console test's held save has no abort signal; exports' tests follow the rule for what is saved after a journey | As strict: the page's patience has its own test, and each old export case is kept or has its twin |
| `looptest.Await` waits 3 min; a kubelet for each namespace; more 5 h deadlines; the broken Kubernetes version gets 1 h; `/proc/self/mem` test only as root; log and listener tests reordered | As strict: no assertion changed, and the broken version must still fail |
| `TestASupersededWaveNeverOpens` no longer asserts that the ground takes the gate away | Moved with the design: `TestAGateStaysShutOnceANewerWaveWaits` asserts the outcome. Accepted |
| The test of mixed versions waits for each cluster node's program | Stricter |
| `TestOnlyTheOwnFleetsMediaAreAccepted` | **Was lost, undeclared.** Restored |
| `test/faults` against the original (the extension's diff was read; the first copy was not compared) | No less strict on the old profiles. In `retirements`, data lost on a retired machine is excused even if its replica never moved; told to check |

## Issue 24's five, and the allowances

| Change | Verdict |
|---|---|
| Going back to 7496711 holds the app first | Looser on the way back, where the hold makes "instances unchanged" easy. The fault is in the released controllers and cannot be mended from here; docs/upgrade.md gives the step. Both upgrades still run with no hold. Accepted |
| The media test's link is metered | As strict. Unmetered links are now probed outside the plan, so without it the test would not be of media |
| The webhook is confined to namespaced objects of its namespace | As strict: the inventory and all that it refuses are there |
| Two container tests run their nodes without the race detector | Looser for races only. `TestAContainersWholeLife` was run once with it: it passed, in 106 s, with no race. The runtime's package tests keep the detector. Accepted |
| Preinstalled apps get three wall minutes | Set-up only (version 0), before anything is scored. Accepted |
| journal/allowances.md | Read against the changes to `internal/lab/score` since 7496711, with `keepers.go` and `losses.go`. Each excuse read is tied to its fault. The widest is `forgotten`: after an override an older start, or its hook, passes. That is the manual's stated limit |

## The unreleased code (issue 26, part 2)

| Part | Who | Tried | Result |
|---|---|---|---|
| Host volumes | agent | Read. Ran both real runtimes as root: disks below a read-only volume, nested volumes, `/` read-only, an app's link on the way. That a purge spares a volume was only read | **Broken:** disks below `readOnly` were writable; a process's writable volume inside one was not; an app's link was followed, and root's empty directory given away. Fixed in bb5fae2. Open: a link made between the check and a container's start |
| Configuration files, devices | agent | Read (names, `..`, owners, modes). Ran only their existing tests | Nothing found. Devices now share the volumes' rule on links |
| `fetch` | agent | Read from agent to command. Ran only the existing tests (files outside the directory or not regular, the download's hash, real processes) | Nothing found |
| Jobs | agent | Read. 200 random histories on the controller's rig, one-off and daily, with power cuts and clock jumps of up to 5 h. No real processes | None ran twice. **Broken:** a first scheduled run in a power cut was never made up for. Fixed in 46a8bf4. By reading, a clock that goes back over an hour repeats those times of a frequent schedule; `TestARunUnderAWrongClockBarsNoLaterOne` wants that |
| Patch formats | agent | 13 fuzz targets, 70 s each, 3 GB of data for each process. Executions: Apply 25k; container Close 259k, then 938k in 2 min, and Open 77k (seeds cover xz, zstd, bzip2, bitcode, squashfs, ext, deb, rpm); lz 457k; delta 10k; deflate 987k and 71k; chunkpatch 226k; elf64 300k; exe 9k and 215; floats 2.6k and 1.9k; image Unpack 4k | No crash and no failing input. The first Close run ended in "context deadline exceeded" at its time limit, with no input; the longer run from its corpus passed. floats and Go programs are thinly covered. The fall-back to chunks was not tried |
| Webhooks | agent | Read. Real processes: one that hangs beside one that works, while an app prints its secret and fails | The good one had the alert 1.1 s after `wait`; a deploy and the alert's end took 4 s. No post held the secret or the URL's path or query |
| Registries | agent | Read. Ran only the existing tests (a cut download, each failure, a real deploy) | Nothing found |

## Custody, migrations, encryption and links

| Part | Ran | Only read | Result |
|---|---|---|---|
| new-relay-is-not-heard | Real processes: a relay retired and succeeded, for a new cluster and for a 7496711 one; the retired relay (with its own files) calling a reinstalled cluster. A key-ring test | What a met stranger can do (charter only; no clock vote outside the plan) | **Broken:** a site with new files from `init` took a retired relay's introduction. Fixed. A 7496711 cluster is warned of, stays up, and is reached after media |
| silent-cluster-fills-a-relay, repeated-notices-fill-links | 60 random custody-rig histories: two dead links, relay restarts and wipes, 40 intents for a deaf cluster, then their return | retry.go | **Broken** in 3: a restarted relay never parked again, and a neighbour got nothing for 2.5 days. Fixed for 2; in the third, two silent clusters are parked a day apart, and the neighbour waits 2.75 days. The other 57 delivered everything and left no custody |
| routes-that-never-deliver; links that adapt | 15 simulations: one-way and dead-return links at 20 to 60% loss, outages of 5 to 20 h on metered links | Stalled jobs; that nothing speculative crosses a metered link (introductions do: about 135 bytes in 64 datagrams) | **Broken:** an endless one-way contact at 60% never delivered, and a storm was never forgotten with a dead way back. Both fixed |
| 0847ecc, fceb727, 4ba5131 | Their own tests for the last two | All three diffs | Nothing found. No directed run |
| Migrations and levels | Real processes, 2 seeds: a 7496711 fleet under continuous deploys of 3 apps upgraded, went back, upgraded and was raised, with 19 and 29 kills. (The upgrade was a script that starts the new program, not its 45 MB.) Ground and controllers poisoned by a padded notice at 7496711, then started from this version | The poisoned ledger's test. A poisoned relay was not tried. Formats since a183a37, by diff | Digests agreed, each app ended on its last confirmed deploy, and the poisoned nodes started and deployed. Three rows added to formats.md |
| Encryption | Real processes, searching the relay's disk after each of: raise, ground and cluster keys changed, old media, all controllers wiped, relay wiped, restore | encrypt.go, cipher.go | All recovered. **Broken:** after restoring a backup from before the raise, releases and `env` go in the clear. Half fixed; a known issue |

## Storage's fixes, undone

Each undoing was a hand edit of one file, given to `go test -overlay`, so no tracked file changed. "New" tests landed in 57e006a, 22db39b, b8fd689 and the commit after it.

| Commit | Undone | The journal's test | Parts that no named test reached, each now with a new test that was seen to fail |
|---|---|---|---|
| 697ad93 | `backupPasses`; never-run replicas as holders; `EpochAt`'s million; the `.partial-N` name; another replica for a backup | All five failed | `gather`'s count; `Vouch` using `EpochAt`; `Vouch` refusing two new replicas |
| 6d7d20b | The media's day; `checkKept` | Both failed | `submit` calling `checkKept` |
| 816b716 | An unreadable tag directory; one unreadable tag | The first failed. **The second passed** | One unreadable tag; the agent refusing to start |
| e1471eb | `RecordedEnv` without the sum | Failed | `whoseInstances` using it |
| dff0b18 | `giveWay`; giving up a transfer; no election while votes are written; the wait for late peers (which replaced `stallNews`); the upload's watchdog | All five failed (the last by hanging, to a 40 s timeout) | `NoteStored` from a build, a fetch, a controller's copy and a piece; `Inform` itself, and its call by ground and controller; the cluster's problem line; the retry's cap and its doubling; `Receive`'s watchdog |
| 478dad1 | The tie-break; counting missed answers; failed dials | All three failed | (`Inform`, above) |
| 9abc129 | `NoteStuck` | Failed | `fetched.Config.Failed` |
| 038035e | Keeping a stalled copy; `SlowReform` | Both failed | |
| 39f05e7 | `classify`; the guards of `Make`, `Apply` and a guess; any panic | All five failed | The intake giving up at the third `ErrNoScratch` |
| 01b98b5 | Opening by the whole path | Failed | |
| 3abc59c | `CheckRoom` before a stop; freeing the spare inodes | Both failed | |
| `secureAll` | The second pass; `submit` not calling it | Had none | `secure_test.go`, `TestADeployThatOutlastsOneOfItsReleasesIsNotSaved` |
| The sweep's barrier | No barrier; sweeping after a failed one | Had none | `planner/sweep_test.go` |

Not undone, and with no Go test that I know of: the watchdog around `PUT /v1/parts`; `newFiles` passing `Failed` to the group; the ground's alert text and `replicas`' note for a deaf replica. No fault in the product was found.

## Ground, second look

**9afafe6: broken, and fixed in d6c448c.** An urgent release is exported while the plan has no contact before the journey ends; `contacts apply` then adds one; the release stayed with the file until the pair next changed, since demands were remade before the node had the new plan. Reproduced on a simulated ground (`TestAContactThatIsAddedDuringAJourneyBringsAnUrgentRelease`). Read only, nothing found: late promotion, unraised ledger, second export, no planned route. The four H6 cases pass at 10b8395 and at d6c448c. 160 drawn seeds pass with the fix (40 of each range, before the last rebase).
By reading, not run and not fixed: `deferralOf` has the same stale plan, so a deferred pile may learn of an added contact up to 6 h late (`reviewGap`).

Each fix was undone by hand, its test run, and the fix put back.

| Fix | Undone | Result |
|---|---|---|
| Exports | Intents kept off the links; never hurried; always a base; always sooner; the rule for after a journey; `Retains`; the planner's rule, both ways; the command's calling off | All 9 failed their tests |
| Exports | `--journey 0` | `TestTheLinksTakeUpAnExportThatIsCalledOff` timed out at 45 s (20 s with the fix); the new server test fails too |
| Exports | `addCargo` ignoring `Retains`; `Demand.CarriedUntil` not passed on; `Holds` after a journey | **The package tests passed.** Each now has a test, seen to fail |
| The server's calling off | After a failed gathering, and after a failed write | New `TestAnExportThatFailsIsCalledOff` fails for each. The branch for a failed encryption has no test |
| Forecasts | No obstacle; its end ignored; an open one ignored; no clamp | All 4 failed |
| `explain` of a lost app | The nil check | Failed (panic). The command's line had no test; added, seen to fail |
| `.env` warning | The size searched | Failed. The command's printing had no test; added, seen to fail |
| Newer-wave gate | `supersedes` | Failed. Undoing the skip in `regate` **passed** the wave and gate tests; test added, seen to fail. The wording in pending.go has no test that names it |
| Unraised pauses | `Precautions`; `proposeAfter` | Both failed (the ledger's test; the real-process test) |

| Changed test | Verdict |
|---|---|
| `TestAnExportIsTrustedUntilItShouldHaveArrived` | Had asserted the bug (the intent stays off the links). As strict on the release, before and after the journey. Its last `Unsent` clause is now always true, harmlessly. `checkPair` with `Confirmed` excuses no more than `Arrived` did |
| `TestOnlyWhatCannotStartIsRefused` | Had asserted the old allowance, which 7496711's docs/apps.md rules out (write only to the data and temporary directories). Now demands the refusal; other rows unchanged. It has no row for a health check that is accepted |
| `TestMediaGoBothWaysWithNoLink` | As strict: the set-up moved, word for word |
| Not declared: `TestASupersededWaveNeverOpens` (4886f95) | Lost its check that the gate is emptied, as the design moved that to the cluster, where `TestAGateStaysShutOnceANewerWaveWaits` checks it. The test was new this round. Accepted |

## Tests changed since 78901ba

Read by a model that wrote none of them: every changed or deleted line of a test or checker, and every line added to an existing test.

| Change | Verdict |
|---|---|
| a6a003b, the checker forgets reads of an op lost before its answer | The excuse is the manual's limit on two old disks. **It was too wide:** it also hid a read of a refused op, and a number given again after a vouch. Narrowed, with a test seen to fail |
| 01d1c5b, the excuse under a hold; 6f34202, no excuse for a hook after an override | Only stricter. The first begins on the same condition as before, and never ends later |
| c1f8dbd, six machines felled where three were asked | The old test was wrong: three machines that fail at the very same times must be replaced, which a test now plays. **The new bound failed across a change of leader** (nine machines). Fixed in 015dd8d, whose test asks for exactly six |
| 0ea41b3, a rollout with no release ends on the ground's word, not within a day | Sound: the cluster alone cannot tell a lost release from a late one. It now also asserts the state, the note and what runs |
| Secrets | As strict. The agent's fake runtime now does the masking, so its tests show only that the mask reaches a runtime. The real runtime's tests show the rest. Taking the mask from the shim, from problems, or from a survivor's successor each failed a test |
| A hung program; the released package | Stricter on the rule. Both now call below `Boot`. The second has a test on real processes. **No test shows that a node calls `AwaitHang`**; that was run once by hand |
| A volume that becomes a link | Stricter: a real container, with the link made at two moments |
| The restored charter | The old test asked for a mechanism, and the new one for the promise. With the withholding of releases undone, and then that of intents, it found each on the relay's disk |
| An export's calling off | As strict: the retries are the fix, the call-off must still come last, and no file may be left |
| The largest release's memory | Stricter: measured, with the index, against the same 512 MB |
| Two override tests get the ground's answer before a hook | That wait is the fix's stated cost. Other tests show that nothing else waits |
| Full disks exit with 1, not 3 | It had asserted the bug |
| Gateways' callers and probes; waves, holds, slow disks and the sick machine without their wrappers; the dearest files; new signatures | As strict or stricter |
| a9db6ff, Kubernetes prunes some kinds only after the proof | **Looser, undeclared.** Every test's version stayed on trial, which spares those kinds anyway, so the package passed with an upgrade that pruned claims. Its versions are now confirmed, and that fails again |
| A revert to a port that is taken | It is now refused, so the test of the two-part note has another cause. As strict |
| Held intents are veiled; one released replica beside the survivor, not two | As strict: 7496711 now reads an intent in fewer of the steps, and one such replica must bar the vouch |
| `test/faults`, profile `growth` | Seed 724078 broke P36, since a blackout and the install each started the new machine, and the second copy rightly refused its data. The install now waits for the fault, and starts only a node that is down. No rule or fault changed. With the overlap forced, the old harness broke P36 again and the new one did not; the seed passes. Written by this reviewer, so not judged here |
