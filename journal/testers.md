# What the testers found

Each tester was a model that had written none of the code, and was given the manual, the promises and the known bugs. A find counted once it repeated on unchanged programs, as real processes, and passed with its trigger left out. Each bug's file in [bugs/](bugs/) says who found it.

| Tester | Began at | Finds | Brought in by a fix |
|---|---|--:|--:|
| The core | 01b98e3 | 20 | |
| Clients and connectors | 01b98e3 | 19 | |
| The operator's tools | 01b98e3 | 15 | |
| The controller's fixes | 0cee1db | 12 | 3 |
| The ledger's and `apply`'s fixes | d150a20 | 9 | 1 |
| The runtimes' and links' fixes | 7de0ed1 | 7 | 3 |
| The next twelve fixes | e016d23 | 6 | 2 |
| The next, on clusters | 3c28994 | 9 | 3 |
| The next, on the ground | 3c28994 | 4 | 2 |
| The next | 9fad597 | 6 | 4 |
| The next three | 4d697a6 | 3 | 2 |
| The core, a second time | 36b6d56 | 17 | |
| Clients and connectors, a second time | 36b6d56 | 14 | 1 |
| The operator's tools, a second time | 36b6d56 | 7 | 1 |
| The ground's fixes | a4a3b69 | 7 | 4 |
| The controller's fixes | 422ef61 | 11 | 7 |
| The fixes to Kubernetes | 422ef61 | 10 | 6 |
| The agent's and other fixes | 422ef61 | 6 | 3 |
| The fix for agents on 7496711 | 7b9aa3c | 4 | 1 |
| The mends of those, but for the next two rows | 34ee671 | 8 | 8 |
| The mends to Kubernetes | After 3c55009 | 6 | 6 |
| The mend for agents on 7496711 | After f191fd8 | 3 | 1 |
| The mends of those | 91b59d8 | 3, and a gap in the tests | 1 |
| The core, a third time | 65676c7 | 13 | |
| Clients and connectors, a third time | 65676c7 | 15 | |
| The operator's tools, a third time | 65676c7 | 10 | |
| The fixes to the ledger and the commands | 3ef1896 | 6 | 3 |
| The controller's fixes | 478c702 | 7 | 6 |
| The runtimes' fixes | 60428de | 7 | 4 |
| The fixes to the planner, waves and homes | 28e9ea8 | 6 | 2 |
| The fixes to `init`, drains, alerts and purges | 28e9ea8 | 6 | 1 |
| The mends to the controller | 4424cd6 | 4 | 3 |
| The mends to the ground | 4424cd6 | 5 | 2 |
| The mends to Kubernetes | 4e81ac2 | 6 | 3 |
| The last fixes to alerts and recovery | 0c7f802 | 4 | 2 |
| The closing fixes, on clusters | b92b935 | 1 | |
| The closing fixes, on the ground | b92b935 | 2 | 1 |

A few finds repeat another tester's. Most took only plain use, and the fault run had passed on the commit where the first 54 were found. It draws faults, and few unusual orders of commands. No tester came back with nothing, so more are likely, above all in Kubernetes, under `onFailure: hold`, in placement, in what is sent to a cluster that is not heard, and beside agents on 7496711. About half of what the testers of fixes found had been brought in by those fixes.

No tester has tried the two fixes that came after b92b935. Of those just before, ab40648, cb7bba3, 5cdc060 and 5338da8 were only read.

The fixes to `import`, to the count of hangs and to a trial with no leader were at first only read, as were 0b9df64 and 618f6e5. All five have since been run on real processes, and their bugs' files have the results.

A lossy gateway had not delivered after 330 s at real speed, which was a lead. It costs only time: a gateway gives no word of a lost piece, so inventories must show it, and a contact that stays open brings one an hour. With every seventh bundle lost, two releases of 1 MB ran after 56 and 60 minutes of fleet time.

## Leads that nobody has followed

Most come from reading the code.

**Clusters**
- `restart` is carried out under the crew's hold.
- Healing may order the last good release just before a held generation's hook is claimed.
- Only the leader's memory knows that a hold called a hook off. A scheduled run may have the same gap.
- Two machines can still tie over which has an app's latest data, if one was cut off over a removal, or restarting. *[Reproduced and fixed](bugs/redeploy-picks-stale-data.md).*
- With two old disks of different ages, or a stale leader, older homes may win. So may a roster that was never reported. *Across a declaration, [neither now can](after-a-loss.md). A stale leader was only read: it must record first, and so learns of newer homes.*
- A `fetch` may read a returning machine's data before its missed purge is ordered. *Reproduced and fixed, as was a fetch from a home that its replica had left.*
- No test covers the guard in `replacedWhileAway` for a machine that has not been away.

**The ground**

Its three have been tried on real processes, at 7d2481f and speed 20, over links of 125 kB/s. Times are the fleet's.

| Lead | Found |
|---|---|
| On a cluster that is not heard, one urgent rollback behind several deploys took 10 minutes | No fault was found. With 60 MB of later deploys on their way, a rollback to a release that the cluster had ran after 10 s, in both of two runs. A plain rollback goes to the deploy before the latest, which may have yet to travel: one that needed 45 MB ran after 396 s, of which the link takes 360. The command says so, and names `--to last-good` |
| An exported release may cross the links too | It did not, in 13 minutes of contact: with the export just after the deploy, with the bytes on the ground, with them at the relay, after a restart of all three replicas, or with a second cluster getting the same release through that relay |
| After the replicas restarted, one `deploy` said that it waited behind 4 MB when 3 kB were queued | True, with or without a restart, if the cluster has the 4 MB and has not been heard since. The forecast's time was right. The ground cannot know, so the line now says "up to", and that they are not known to have arrived |

The ground's other leads are closed in [going-back.md](going-back.md).

**Kubernetes** had four, which [have been followed](kubernetes-plan.md). A server's hang, a bare set's rolling and U+2028 are fixed. A `restart` did not prove to be taken for an upgrade.

## Snapshots, merged alerts, and the first fixes of release 3

All on real processes and a busy machine, but for the seeds and the modes.

| Found | How |
|---|---|
| A watch lost changes. Its question ran off the loop, and still cleared the loop's map of what was touched | Nine watchers beside six deployers: up to 98 rows of 600 were stale four seconds after the last deploy. A `-race` ground showed it too |
| The shares of the charter (006ef23b) left generations undelivered or unshown | Seeds 158, 297 and 930002117, and the saved case 20007562 |
| After one pull under umask 027, a key that had been made 0640 and then rewritten was shipped as 0644 | A write makes ctime equal mtime again |
| A leading controller's death was told after ten minutes, where it had taken seconds | The new leader's urgent report now leaves it out, and the next is lazy |
| A dry run of the release that is already on its way counts its bytes twice | 4.0 MB, where the saved deploy says 2.0 |

**What held.** Status, history and watch never went back through five kills and pauses of the leader. With the watch mended, `-race` found nothing more. Webhooks ended with nothing open after 22 failing clusters, and after 600 ending plans that came and went in eight steps, with leaders killed. A token for some clusters got its own count. A dry run agreed with the saved deploy to 5 kB in eleven shapes of change. No replica started silently on deleted data. Instances had the right files after kills of controllers and an agent during a 30 MB release.

**A cost of merging.** While 10 or more clusters keep a merged alert alive, a further cluster's is not posted until the count doubles, whatever its kind. In one run twelve clusters that had never been posted were all that was left of it.

**The narrowed excuses, read by another.** Three had also grown, each at one edge, and a planted log showed it: `displaced` after the generation had settled, `wasSpare` with no fault, and the return to old data after a disk that was only damaged. Each is now within the rule that it replaced. Two others are not subsets, and were left. `unsynced` has no limit of a minute, but goes by what the simulator saw reach the disk. And a crew's retirement that got no answer is now logged, so it gives up that dead machine's data for the rest of the run.

## Shares of the charter, and signed builds

On real processes and a busy machine, at speeds of 4 to 60, over links that never close. Times are the fleet's, from one run each.

| Found | How | End |
|---|---|---|
| A cluster refused every signed privileged job that has no schedule | It keeps a job in the form of a hook, and so hashed other settings than were signed. The controller's test had a stand-in for the check | Fixed |
| The audit log named no signer, though the steps after a theft rely on that | `audit --match` after a revocation | Fixed |
| After `keys revoke SITE`, the directory that added its successor was "older than the fleet" | The revocation changes the fleet outside `init`'s history | Fixed |
| `apply` called an unsigned privileged app unchanged, and said no more, also with a key | After `signed` grew, and after its signer's revocation | It warns. To deploy it unasked would run a job or a hook again |
| `sign` needed the secrets' values, DSA and 1,024-bit RSA keys were granted, and a refusal under `--release` advised a key that it ignores | | Fixed |
| A moved cluster whose controllers are installed again, with `init`'s old plan, returned after 112 minutes. Release 2.0 took 18 | The ground believes its last inventory, and so offers no slice. Any change of plan frees it | Sent to its author |
| With its new relay installed again too, it had not returned after 280 minutes, on 2.0 either | Not traced | Sent to its author |
| A restored ground does not get back the plan of a relay that was added since the backup | It hears that relay, and has no route to ask it. Applying the plan again mends it | Sent to its author |

**What held.** Moves of a silent site, also to a new relay and from a revoked one. Relays that lost their data, and were all rewired at once. Mixed levels. A 2.0 fleet that upgraded over its links, went back, upgraded and was raised, and whose relay and controllers were then wiped. Changes of a cluster's and the ground's keys. Of 73 variants of a CSV plan, 35 gave the same plan and 38 were refused by their cause. Ed25519, RSA and ECDSA keys signed from files and from `ssh-agent`. Signed containers, secrets, overrides, hooks and rollbacks ran, and so did scheduled jobs after their signer's revocation. A signed Kubernetes app passed the controller's check; no Kubernetes was behind it. A site that was retired and added again showed its apps as lost to the ground, as documented. A request from before its retirement stayed unanswered.

**The excuses.** Each change of 228a8fea only adds a condition or drops a kind of fault, so none is wider. `unsynced` has its minute again, beside the simulator's word. An unanswered retirement by the crew now counts for 20 minutes, and after that only while the looks show it.

## Shared files, layers and overlaps at a site

On real processes and a busy machine, at a speed of 20, one run each.

| Found | How | End |
|---|---|---|
| A running container lost its files, and stayed healthy. The sweep went only by releases' links | Back to 2.0, a second app on that release, and forward: `/bin` was empty in all three replicas. Mending one damaged file did the same to its whole layer | Fixed: a bundle lists its layers |
| A file that moved over another kept its time, so a path's bytes could change while its time did not | Read, and shown by a test | Fixed: only a new path takes a moved file |
| An urgent patch had no room once an early patch had become whole beside three others | Read, and shown by a test | Fixed |

**What held.** In 117 starts over 26 upgrades and 6 rollbacks of three replicas, no app saw a wrong tree. Modes and kinds changed, apps attacked their own files, two shared releases, agents were killed, and 214 files were damaged with their times put back. Drawn images of up to 158 layers, with whiteouts, opaque directories and links across layers, matched a model in 21 starts, through damage and kills. A full disk named its cause, and both runtimes went on once there was room. Half-arrived patches survived a cut of 70 s, kills and freezes of each controller, a newer deploy and a cancellation. An urgent 5 MB passed five routine patches in 5 s. A routine 60 MB took 11 s beside three streams of urgent deploys, and 9 s alone. On a real API server, a failed deploy that had called off a purge was reverted. Processes shared a volume that 2.0 had given to a container.

**Two rewritten tests, read by another.** Both stand. The emptied directory's expects `data-lost`, which `promises.md` lists as a limit, and adds two cases that must wait. The volume's asks for less than the old one in one case: while the owning container is not running, a second app starts and cannot write, as `apps.md` implies.

**Left as known bugs.** Keepers could hold the spared version in a removal's `Begun`, but that never changes, so an app's settings and sealed secrets would outlast its purge. It was not built. Hiding the three characters of base64 would hold back the ends of innocent lines.

**Not changed.** Mending a process's tree still replaces the directory under an instance that runs from it, as in 2.0.

## Sites of one or two computers (t4)
Tried on real processes: 12 kills and power cuts in rollouts and hooks, and 5 in upgrades; a failed upgrade on either computer, and its removal; a wiped disk, and an image told and untold; jobs, secrets, a container and a signed privileged app; a full disk; carried media, also after `site restored`; override, retire, return and enlist; growth from one to two to three with a kill; a small site added to a 2.0 fleet and raised; an app reading the node's files.

Found:
1. **A standby had only its own machine's releases.** After `site override`, an app that had run on the first could not start, which is the case that a standby is for. The checker excused it. The standby now copies every release that its record names.
2. **A lone controller that lost its state in a trial failed the upgrade** after two minutes (seed 487, the author's find). It now waits for the ground until the deadline, but not at the second start, so that a program which loses its state at each start still fails. Rejected: withdrawing the trial, since such a program would be tried for ever.
3. **After a full disk was cleared, a deploy still waited**, for over 7 minutes on an open link. The sender ignores a cluster's refusal, since other replicas heard the piece too, and waits for an inventory. A lone controller's refusal is now taken as a relay's: 2 minutes. Three controllers that are all full were not tried, and still depend on the inventory.
4. The page promised too much three times. Hooks after an override do not wait, they are barred. A first computer that returns while the second is off acts as the site, and raises `cluster-went-back`. A grown site with two machines stops while the first computer is down, since that holds two of five keepers. The page now says so.

The saved case of seed 487 passes with the second fix alone. Memory with five apps, after a minute's rest: 48 MB resident, of which 8 MB is anonymous. Not tried: the console and systemd.

## Bearers, budgets and TLS
Real nodes in network namespaces, with every IP packet counted on the emulated bearers.

| Find | Cause | Now |
|---|---|---|
| An urgent 2 MB waited for good beside a standby, while the better bearer had 1.2 MB of budget left | A standby rested while a better one had any budget at all, or refused by `carries` | The hub summons it over the better one. A threshold could not work: only the hub knows the size, and only the site can open a NAT |
| A wiped 2.0 node took 20 MB over a budget of 3 MB | The planned link stood in with no terms | It carries notices and the upgrade alone. The upgrade is still uncounted |
| A slip in `via`, applied, cut the site off for good | The correction needs the bearer that it corrects | `fleet apply` refuses to drop every working bearer. A fallback to the system's route would cross a paid bearer uncounted in every ordinary outage |
| A renamed bearer used 4.2 MB of 3 | The count follows the name | Refused, unless forced |
| A second `links spend` moved nothing for 40 s, until another bearer returned | A new charter set the region's count of changes back to 0, which the stale queue also had | Gone, since a new charter now clears every queue for another reason. It has no test of its own |
| A bearer that the router had left was `down` for good, which raises an alert | Nothing can call on it | It is shown as `standby` while a better one is up |
| A wrong password in `HTTPS_PROXY` left nothing in the log | Only a bearer's own proxy was complained of | Logged, without the password |

The two cases that `TestNoBudgetIsPassedThroughCrashesAndLostDisks` leaves out are now known issues, with tests: 109% after 200 lost disks, and 368% of 1 MB when a router switches under an upload.

These held: a budget of 3 MB over UDP and over TLS, through 14 kills of all of one end with three wiped and two old sets of disks (2.65 and 2.37 MB on the wire); a modem unplugged, plugged in and given a new address under `via`; tinyproxy with a password through each ground replica's death, and the return to UDP; a one-way bearer's alert; routine and bulk work keeping off the dear bearer. Not tried: wrong clocks, a new day, a silent relay, the console. A blank `budget:` or `cost:` was taken as none, and is now refused. After its ground had been wiped, a site with budgets of 3 and 4 MB made no call in the 100 s that were watched, since calls in vain slow to 3% of a budget.

## Builders, efforts and the swift coder

On real processes and a very busy machine, one run each. The releases were slices of real programs, since the corpus had not been fetched.

| Found | How | End |
|---|---|---|
| Builds that nothing waited for kept their computers | After seven apps were removed, a patch of 4 s had not begun a minute later | Fixed: they stop once another waits. It then began at once |
| A cancelled build went on searching | It burnt a core for over 20 s, where `builders` showed none. Only the coder looked at its context | The search stops between slices and passes. Building an index still runs to its end |
| A rewritten data file was guessed at a thirtieth of its patch, or less | 4.8 kB for 163 kB, and 1.3 kB for 244 kB. Forecasts and efforts rest on the guess | Fixed where the base has almost nothing of the file. The other weights were not fitted again |
| `builders` said "No patch waits" with no word from a leader, and a replica kept a former leader's backlog | While the leader runs 2.0, which sends none | Fixed |
| After an earlier builder left the list, the others' new directories were refused their own caches | By reading, after `init` had renumbered them | Fixed |
| A cluster that is upgraded by its package is not ready to be raised until something else makes it report | Over a minute on an open link. A deploy freed it | Fixed: the report was posted lazily, and one that lets the site be raised is now urgent |
| A live replica of 2.0 shows as `down` in `builders` | It offers no cores | Fixed: a replica that offers none is `unused` |
| A forecast gives the bytes of the best effort | A hurried patch was twice as large | A known issue |

**What held.** Three bursts of twelve apps, with the leader, a replica (then wiped) and a builder killed: each app checked its own file's hash. Builders that were paused, had packs and manifests damaged, could write no file, or lost their directory: a replica made each patch, and `builders` and the alert named the cause. Builders were refused at level 2. A release for a level-3 cluster was made again for one of 2.0, over a link and on media. `--swift` was exact on empty, periodic, random and 1.5 GB sparse files, and applied a 57 MB program in 255 MB. Of 250 damaged patches, each was refused and wrote nothing. Two minutes of its fuzzer found nothing.

## Reading at scale, the console and the manual's new pages

On real processes and a very busy machine. Readers with different grants and queries each kept a copy by a watch that moved between replicas, and compared it, the pages and the summaries with the status before and after. That made about 550 rounds: on `lab ground` with 300 sites while each replica was killed in turn, and on 150 sites, one of them real, through a change of labels, a retirement and its undoing, a failed canary, a purge and a restore. One round differed, in the second in which a restore undid a label and `fleet apply` set it again. The watch had rightly shown the state in between.

| Found | Cause | End |
|---|---|---|
| A token for ten clusters that mistyped a name was offered a cluster that it may not see | The ledger made the suggestion, and knows no caller there | Fixed. The command line suggests, from the clusters that it is shown |
| A viewer of one app was told how many others each cluster has, and how many are pending | `Clusters` counted every pair | Fixed. The use of quotas and links is still of all apps, and the manual says so |
| After the ground was down for 11 s, a ship had not returned in 18 minutes. With `via` it took 3 s | Calls on routed bearers are charged to all, so they pass `firstCalls` within seconds and then go at the smallest budget's pace | Fixed: see [the savings for calls](bearers.md#calls-after-a-short-outage) |
| `explain` and the console's journey listed every relay that held a shared release | | Fixed |
| `queue` printed 810 lines for about 60 links | It counted links, not lines | Fixed |
| Port 7400, and new commands against a 2.0 ground, gave a bare 404. `alerts --each` was refused there | | Fixed |
| Today called a bearer open "until 1 Jan 00:00" | That is in 2200, and no time had a year | Fixed |
| `deploy hello` advised `-f hello`, and `apps nosuch` printed only headings | | Fixed |
| The console's test of steering failed | The plan's new buttons took its Tab | Fixed |
| A dry run against a 2.0 ground leaves a refusal of `guess` in its audit log | The client learns the ground's age by that refusal | A known issue |
| After a restore, a cluster that shows a later generation which the ground has lost counts as done with the desired one | `Class.Done` asks only for that generation or a newer one. The row's state is right | Fixed |

**What held.** `wait` gave 0, 4 and 5 rightly on 74 to 300 clusters. The 2.0 command line ran about 40 commands against this ground, and this one the same against 2.0. In Chromium, a deploy with a canary and its promotion worked on 2 and on 300 clusters, a rollback on 2, and the page came back by itself after the ground had been killed. The pipeline's script, machine labels and the sample scenario did as their pages say. So did a restore as root for replicas of another user; systemd itself was not running.

## Regions, the stored plan, waves and limits
Real processes on a very busy machine, so no timing is recorded. The plans had 90 sites behind three relays, of which two or three ran.

| Find | Cause | Now |
|---|---|---|
| 32 clients at once put 2,012 apps on a cluster whose limit is 2,000 | Only the replica that proposed a deploy checked | From level 3 the ledger checks too. The same run ends at 2,000 |
| After a restore, an alert said for good that a failure's cause "has not come yet" | A cluster gives the cause only until the ground confirms it | The alert says that the ground has no record of it. The cause is still lost |
| After a restore, a halted wave showed as `paused`, though nobody had paused it | By design: the halt's revision stands in for a pause that the backup may lack | In the manual. `rollout resume` leaves the wave halted |

A wrong guess: a roaming site was forecast two minutes late, by a relay that is a guest in its region, past empty windows with its own. That looked like a fault of divided regions. With windows an hour apart, 40 and 90 sites gave the same forecasts, by the site's own relay. The gap matches `hopCost`, the 120 s that a route is charged for a further hop, and the release came before its forecast.

These held:
- A plan of some 20,000 contacts, compared on all three replicas, through an upgrade from 2.0, a raise, restarts, shrinking and growing, a new quota, a wiped leader and a restore.
- Roaming sites on metered windows of 12 s, through a leader's death, a new plan and a wiped relay; and 1,260 waiting jobs through a leader's death. Everything arrived, and the urgent release came first.
- `--tolerate`, `--manual` and `promote`, and failed, silent and retired canaries, through a restart and a restore.
- 700 submissions at once through a leader's death. Only routine ones were turned away, each repeat on another replica gave the same generation, and no number was skipped.
- `lab ground --sites 100`: all 1,001 rows were right after `plan` and `failover`.

Not tried: the limits on rows and sites, relays that are linked to each other, and the console.

## Probation, the tenth start and three excuses
Probation at 1be33bca, on real processes at 20 times the speed. Each find went to its author.

| Find | Cause |
|---|---|
| A sound release was reverted after a counter had missed two scrapes | The meter forgot the series, and took its whole value for a rise |
| `rollout-failed` dated from when the release first ran | By reading: during the revert, the ledger's outcome is still `running`, and the alert takes its time |
| A release passed after three exits, and opened its wave | Each came while the agent was down, and only an agent that hears of an exit counts it |
| A first install that had failed was the next one's fallback | A failure with nothing to return to leaves the release as the good one |
| A plain `rollback` made good a release that had been displaced on probation | The ground knows it only as `running` |

These held: power cuts, restarts of all controllers, and a site of one computer; wiped controllers; counters that reset; `restart`; lasting ill health; missing metrics; an outage of a needed app; waves, with `--tolerate` too; newer deploys, removals and the crew's revert; a stateful app; and some twenty slips in rules and keys. Not tried: containers, wrong clocks, a fleet from 2.0, and the console.

**An agent fell back to 2.0 in CI, under load.** It was the product. The upgrade cleared 2.0's count only at the tenth start, and said so before it had stored that. The test killed it between the two. Swapping them would have mended the test alone: any kill early in that one start still led to 2.0, which gets no work. Now every start moves the earlier ones out of the count.

**The checker's excuses of 1be33bca were wider than the limit that they stand for.**

| Excuse | It took | Now |
|---|---|---|
| `lostAtBothEnds` | Any three disk faults, or an override; any older generation | Each machine lost its disk or was away; only a generation in the backup |
| `overtakenBeforeLoss` | A loss at any later time; anything that waits | A loss before status went back; one waits that is as new as any that had begun |
| `asksForDeploy` | A cluster that forgot with no cause | One that lost disks |

## Webhooks' formats
At b24995d4, tried by someone other than their author. A real Alertmanager, a mock of PagerDuty, files with a BOM and CRLF, and three restarts held.

| Find | Now |
|---|---|
| A misspelt `--cluster` or `--app` was taken in silence, so nobody would ever be called | `add`, `list` and the console warn while a pattern matches nothing |
| `--kind 'a, b'` was refused for its space, and so were the other two | Spaces are dropped |
| `list` and the console showed Slack's whole address, which is its secret | Its path is hidden |

## Hotfixes, and a floor that never began
`--hotfix` at 33e62921, on real processes at 10 times the speed, on a busy machine. Each release had its own command and hook, which logged the files that they met. Each find went to its author.

| Find | Cause |
|---|---|
| After a fix of code, `queue cancel`, a rollback or lost disks ran the new command on the fix's old files; the first two ran the new hook too | By reading: only the cluster puts the settings onto the running spec, and a return to that generation sends the file's |
| A fix replaced an upgrade that had been reported just before | It is taken to be built on what is reported, whatever it holds |
| A hotfix that `queue cancel` had kept was dropped by a later deploy's rollback | That returns to the release's own generation, with its settings |
| `queue cancel` undid a hotfix that ran unheard, with no warning | It keeps only one that is reported |
| A fix of code made a half-sent upgrade start again: 78 s, against 50 s for a plain deploy (at 0d463006) | Not traced |
| A second fix waited for the upgrade, and 8 MB were to arrive in place of 4 | The thresholds on `passes` in the planner's forks. Exempting hotfixes cured it in a trial |

These held: both forms on a cluster that had moved on unheard; a failing first generation; required generations, holds, waves, quota and permissions; secrets and overrides; clusters on different releases; one request id while the ground's replicas died in turn; controllers that died in turn; `apply`; `rollback --hotfix`; a fleet from 2.0, before and after its levels were raised; the forecast's hint; and a plain fix that travels alone. Not tried: the console, signed apps, `--at`, jobs and containers.

**Saved case 9302207 failed, and the checker was wrong.** A cluster lost its record after generation 10 was sent. That one waits for a need and never began, but nobody can know so, and Ordered forbids going on with generation 1. `belowFloor` excuses the stuck rollout only if status names a waiting generation that was saved before a loss which took a new epoch, and which is not held for its wave.
## Stable addresses and surges
Tried by someone other than their author, behind nginx under load: one and three replicas, `50%`, agents or all controllers killed in a surge, a newer deploy, a rollback or a removal in one, and scaling down. No POST failed, and no instance strayed.

With `keepalive` in nginx's upstream, the old instance never drained, and 1 to 6 POSTs failed when it was stopped, since that server dies at its signal. A forwarder of bytes cannot tell where a request ends. The page now says what such an app or client must do.

## The logbook and retention
On real processes, with numbered crashes whose truth the script knew.

| Find | Kind | Then |
|---|---|---|
| An exit while the agent was down was in no event and no count of restarts, and its outage began before the app's last `healthy again` | Wrong answer | Sent to its author |
| After all controllers lost their disks with the link down, two exits were missing, with no gap, under a later "Complete to" | Wrong answer | The same |
| `app-was-down` outlasted its app's removal; an app's own `exported_site` label was dropped beside its `site` | Small | The same |
| `lodestar storage` was refused whatever its flags. The client sent `0s` where the ground read an integer, and no test ran the command | Unusable | Fixed, with a test that also opens the console's card |

The logbook held through the death of all controllers; a wiped relay while the ground was down; controllers, and then ground replicas, wiped in turn; secrets, escapes and bad UTF-8 in tails; a viewer of one
app; failed runs; and a real Prometheus that started late. Not tried: `disk-filling`, metered links, running out of memory, and its console page.

Retention held through rollbacks and `--release` after an expiry, which are refused by name; deploying expired content again, to the same app and to another; a retired site's return; a ground of 2.0 that was raised
above clusters of 2.0; a silent site's rollback; and a backup from before an expiry that was restored. Backups shrank. The disk itself was not seen to, since no run outlasted the ten minutes of `depot.Grace`.
## A commit as one change
At a011e122, 42 stories on real processes at 20 times the speed. Each release logged its own start, so the order comes from the apps and not from status. These went to the author:

| Find | Cause |
|---|---|
| After a site lost its disks, an app started although its migration had failed | Ties are skipped up to the floor's generation, which is the newest saved, not the newest begun |
| `rollback --change` after a failed canary ran the commit's migration on the later waves | It leaves jobs alone, and the app's removal releases the group |
| After a canary's group reverted, the commit that mended it never reached the later waves | The blameless app is sent again only where it reverted, and stays halted elsewhere |
| A later commit's member ran before the others were free, and they did not revert together | It has no group of its own, and a failure is matched by its exact number |
| `deploy --hotfix`, or `apply` of one file, started an app that waited for a failed migration | The new generation has no ties |
| A database was reverted under a stateful user from a later commit | Only users within the group are asked |
| Undoing a commit that pruned a migration waited for ever | The job is not brought back, and the old app needs it |
| A rollback to a generation that still waits for its migration waits too | It keeps the ties; that is safe, but the page says otherwise |
| Pruning the failed member does not send the reverted one again in that commit | Removals are not counted as changes of the group |
| Apps that need each other cannot be mended alone; opposite waves never begin | The mended one awaits the one that waits for it; nothing compares a group's waves |

The first seven were played again with the author's fixes, and no longer show. A wiped site now keeps such an app down while it waits, and the undoing of a pruned migration is refused.

Mended here: `wait --change` named whichever failure it saw first, often the blameless one; a need that a revert's release meets was said to block; status spoke of "generation 0"; and a 2.0 site ignored `needs: [schema]` with no warning.

These held: a failed migration and its fix, with and without waves; a git revert and a second landing; stateful and held members; `apply --hotfix`; a cluster that joins; a refusal for quota that saves nothing; a wipe after success, a rollback or a revert; 2.0's command on a raised ground.

One run each, with three replicas and the command on four cores of a machine under a load of 80 to 330. 200 apps on 50 clusters took 12.5 s to install, 22.6 s to upgrade in waves, 17.1 s to undo and 0.4 s unchanged.
On 200 clusters they took 43.5 s to install, 89.2 s to upgrade and 1.6 s unchanged. The slowest `history` meanwhile took 3.0 s and 7.1 s.
There, undoing one of the commit's four changes exited 1 after 30 s, with a request id to repeat: an undo lists no members, so the client allows it no extra time.

## Sending ahead, and patches of programs
At 329738a6, tried by someone other than their authors. Nothing was lost.

Sending ahead held through restarts of the ground and the controllers, a wiped relay, wiped controllers, a failed canary, `sendAhead: never`, a removal and a rollback. Two forecasts were wrong, and went to the author:

- A dry run counted 3.15 MB that had all arrived ahead. The deploy itself said 0.
- After six upgrades and a purge, a fresh install of 7.3 MB was forecast at 26.2 MB, the sum of all the patches so far.

`patch make` and `patch apply` gave the exact files for 473 pairs: a C program, Go programs for amd64 and arm64, and those cut short or with wild values in their headers and tables, on either side. Three deploys of such programs ran intact at level 3, and on a site of 2.0 under this ground. Quotas, metered links and roles were not tried, nor any program over 3 MB.

## Mirrors, and a relay killed in a fast transfer

Real processes, one run each, on a machine under a load of 80 to 450.

| Find | Cause | State |
|---|---|---|
| Another fleet replaced a mirror's ledger, with exit 0 | Any later key version passed for the same fleet, and all fleets are founded with one lineage | Mended: the exchange key names the fleet |
| `--follow` did not copy a deleted chunk again, and went on reporting success | It remembered for a day what it had seen | Mended: it watches its directories' times. A deletion during an update that copies chunks still waits for the daily sweep |
| Five kills left 67 temporary files for good | The sweep knows only drafts | Mended |
| A full disk read as "not a Lodestar backup", and a failed restore named no file | Readers replaced the cause | Mended |
| One missing chunk keeps a whole mirror from restoring | As for a file, a restore is all or nothing | In the manual |
| 120 MB at 100 Mbit/s had not arrived 425 s after its first relay was killed for 2 s. 16eeec2 stalled too | Pieces that died with the process waited for the link's repair, and then for an inventory five minutes later, which an idle relay is slow to send | Mended: a restart's inventory ends those flights. It took 33 s through two relays. In the harness it fell from 64 s to 8 s |
| With that, a wiped relay still costs two minutes | [Its shipment was lost](one-fault-in-a-delivery.md) | Mended |

These held: kill -9 and a full disk, each followed by a restore; a replica frozen in mid-stream (29 s) or a dead leader under `--follow`; 43 deploys under a retention of one; two writers; a 2.0 ground and its upgrade; the role's limits. restic stored 1.06 MiB for a change of 1 MB, and its copy restored.

Seed 9400421 was the checker's. A small site's agent was cut off for its whole trial, and failed it. The controller called the upgrade running without it, and then lost its disk. The ground answered its request just before the report of that success arrived, so the answer named the upgrade before as good. The site judged the upgrade again, met the failed trial, went back, and said so. The checker now bears exactly that, with eight near misses in its test. It goes by when the disk was lost, not by when the ground answered, which it does not record.

## The calendar, reservations, losses and a partial restore

Real processes, one or two runs each, under a load of 130 to 470. Apps logged their own starts.

| Find | Cause | Who took it |
|---|---|---|
| A raised site lost all its disks in a confirmed freeze, and began the generation that waited | It came back as its installed 2.0, which ignores the calendar | Sent to the author |
| A hotfix that broke a freeze took the whole held release along | Both its generations were marked | The author |
| Times were wrong for a restart in a freeze, after a lift, for a failed contact, and for a group | Each forecast left out a part of the cluster's rule | Sent to the author |
| `apply --break-freeze` did nothing for a saved change; a group with one window was split by a day; an app that was down after a loss showed `running` | Three separate ones | Sent to the author |
| A deploy that fitted was warned that no replica could run | The ground seems to count apps that wait for room as holding it | Sent to the author |
| An app behind a failed migration stayed down after a loss, if the controllers had been wiped before | By reading: any later epoch is taken for one that 2.0 answered | Sent to the author |
| A rollback on probation came back from a loss with none | By reading: with no fallback, any rollback counts as a retreat | Sent to the author |
| After `restore --partial`, a deploy of the lost release was forecast 20 s ahead for as long as we looked, with no alert | Status never asked whether any replica has the release | Mended: it is halted, and says why. `explain` still lists its hops |
| A second fix, or one behind a required upgrade, was forecast for 4,490 s in the simulator, and ran at 751 or 2,611 s | Its predecessor, or it, was sized against the upgrade | Mended: both are within 11 s |

These held: a freeze through killed and wiped controllers, a power cut, old images of a whole site, a restored ground and replayed media; reverts and scheduled jobs in a freeze; permissions; refusals at level 2; GPUs through restarts and wipes; `data-lost` for an old image, and none without one; `--follow` after deletions. The console's card was read, not driven. Small sites and wrong clocks were not tried.

One delay was seen in the simulator, and not traced. With half an upgrade sent, a fix passed it, and a release built on the upgrade followed at once. That took as long as the whole upgrade, as was forecast.

## The outbox

| Found | Kind |
|---|---|
| The manual's own loop, `get` and then `discard`, overwrote yesterday's only copy of a file with today's of the same name | Loss |
| `get` passed over a file with the same name, size and time but other bytes, and printed its crate as one to discard | Wrong answer, then loss |
| A file that was packed twice counted twice, so `keep: 3` kept two files. Two hard links in one folder were enough | Loss |
| A file that came after the backup was gone after a restore, as the manual says, but nothing told of it | Silent limit |

These held on real processes: three controllers wiped in turn with the link down, and three ground replicas; all controllers at once, for later files; a standby's takeover with files waiting; 80 MB through a relay of 40 MB under 16 kills; a restore from a mirror; media imported twice; removal, purge and a box dropped from the spec with files waiting; failed jobs, hooks and releases; a retired machine's folder; 5,000 files; odd names; roles; and a bearer's budget. The fault run's `calm`, `crashes`, `disks` and `bearers` now send files. Not tried: containers, the console, a fleet below level 3, and a ground that is short of disk.

## Replacing ground replicas, and the standby

Nine fleets were installed by hand on loopback, most with a deploy each second. None of the 262 saves that were compared with `history` was lost.

- **Held:** moving all three replicas in turn, also behind sites on 2.0; a wiped relay afterwards; three takeovers in a row, with the lost computer back on its own, an old or an empty disk; kills around a handover; a replica stopped past the takeover and then continued; vouching for a lone survivor; restoring a backup after two moves; wrong indexes and addresses.
- **Found, and mailed to the author:** 2.0's package refuses a `node.yaml` with four addresses, so a ground that was upgraded over the links and follows the manual does not restart. Replacing a replica with its own address waits until the timeout. With the old `LODESTAR_ADDR`, a replaced computer that returns is shown instead of its successor, and requests can fail though a majority runs. Some advice names `vouch` where it does not apply.
- **Not tried:** partitions, large releases, radios, `zone-shared` and the console.

## Restores on disks of their own, Files, and the console

| Found | Kind | Mended by |
|---|---|---|
| A disk was mounted late on a machine that had been installed afresh, and the running restore wrote over its good data | Loss | Giving the command private mounts. An agent without root cannot, so that is a known issue |
| A disk failed to mount after a power cut in a restore. That finished under the mount point. When the disk returned, its half was taken for a move of the data, and served | Wrong answer | Noting the disk as the folder's former one, so the replica waits |
| The manual's own `cp` left data that the app could not write, since the file's mode was 0444 | Useless restore | 0644 |
| Without root, every restore onto a disk with `lost+found` failed at its sync | Useless restore | Passing over that directory. A fallback to `syncfs` took 7 s on a busy machine, and was dropped |
| The console's Discard, beside one file, also deletes all earlier ones. Remove said that Files would be stopped | Misleading | Wording |
| A standby that is removed and added again stays down until it is restarted | Undocumented | The manual |

- **Held:** restores without root, and into a container's image volume, each with `uses`, through a power cut, a fresh machine, an absent agent, three failures and a mended model. A mounted disk kept its data, or its half, through a reinstallation. Two Files never mixed generations through bad models, bad code, killed and wiped controllers, a rollback and a purge. A fleet from 2.0 refused an outbox until it was raised, and named the relay that was not. A container's 40 files then came home through three wiped controllers and a relay wiped three times. In chromium: downloads, a discard, a freeze and its lift, a replica's replacement, and the standby.
- **Not tried:** a disk that is mounted on an image's volume, Files with jobs, windows or probation, and the console's note of a restore's gap.

## Reservations, and restores beside Files

Each had one fleet of real processes, with three machines.

| Found | Kind |
|---|---|
| An instance was stopped, and its other GPU given away, once its machine no longer offered one of the two that it held | Wrong action; mailed to the author |
| A deploy warned of no room where there was some: an app with `replicas: all` was counted on machines that it does not fit | Wrong warning; mailed |
| Each new model of an app began its running restore again | Delay without limit; fixed |

- **Held:** no GPU had two holders; a revert kept its room; a job waited its turn; slips in `resources` were named. A retired replica was restored with its model at hand, a rollback during a restore left no half of one, and a failing restore failed its rollout.
- **Not tried:** containers, real devices, an agent without root, and a data directory that is a mount.

## Saves that go straight to the leader
Five clients made 1,603 deploys of 10 bytes to 300 kB through any replica, over 16 kills and 7 freezes of one replica at a time, and repeated a fifth by request id. With one replica then gone for good, each had one generation, the one that it had been told, and a mirror of the 21 releases that were left verified. Nothing was found. A replica that was started half a second after its `kill -9` once found its directory still locked, and exited. Not tried: wiped disks, delay between replicas, and a fleet from 2.0.

## Replacing replicas, a second look

`TestTheGroundHealsAfterARegionIsDestroyed` had failed once, and its output was lost. It passed 12 runs under `-race` on a busy machine. With a ground node paused for up to 2.5 s every few seconds, it failed 2 of 8, both by the first row. Nothing proves that the first failure had that cause.

| Found, and fixed | How |
|---|---|
| `replicas replace` was refused for good while a survivor paused. The client had asked that survivor too, which woke and made the change. A survivor's trouble now means "ask again" | Those pauses |
| A running replica was replaced unchecked if a survivor's account of its releases was late | Reading |
| A release counted as on no computer while a replaced replica that had it was out of reach | Reading. A partition then left a release there alone |
| A standby's 404 passed for release 1.0's, and so for proof that a deployer had uploaded any release, until it restarted as a replica | Reading |

- **Held:** 150 tiny saves through three wiped disks and two frozen leaders that the standby replaced, with 60 MB deployed during each takeover. Each thawed leader answered rightly. Thirty outbox files, a small logbook and a mirror outlasted three moves in ten seconds, and the three old computers then returned, with their disks and empty. A release that only the cut-off former replica still had was copied back on its return.
- **Left as known issues:** logbooks and fetched files are not waited for, a following mirror learns no address, and a refusal that depends on one replica's reach can still be overtaken. Only the mirror's was seen.
- **Not tried:** power cuts under batched saves, whose syncs were only read; links that fail one way; releases of gigabytes.

## Large releases, patches in parts, and wide rollouts

All ran as real processes on four cores of a busy computer, and every start checked its files' hashes. None saw a wrong or missing byte.

| Found | Cause | Outcome |
|---|---|---|
| With one replica on 3.1, a patch of 28 MB was priced at 1 s, and was unmade after a minute. It was never begun again | Its bytes were taken for random, so every effort had one price, and an overrun slowed all rivals alike. By reading, a replica of 3.1 had measured it, which gives no makeup | Mended (`TestABuildWhoseBytesWereTakenForRandomBeginsAgain`). The first price is still wrong |
| On disks of 600 MB, 180 MB of an upload that nobody repeated kept out a deploy of 200 MB, also after a restart | It is spared for six hours while a fifth is free, and a deploy asks for twice its size | Known issue. Giving such uploads up once a deploy lacked room freed nothing on real processes, which was not traced |
| A drain during a rollout to all machines had the rest replaced two at a time, as under 3.1 | The drained machine loses its seat, and its instance still counts as serving | Mended |
| Once in about fifteen kills of the ground's leader, a patch waited 61 s | By the byte counts, six pieces died with the leader. The next one sends those again after `inventoryTime` | Only time. It did not repeat in eight tries |

- **Between parts.** The ground was held to a sliver of a core until a site had 4 MB of a patch of 18 MB. Of 46 deploys, about half were struck before the patch was whole: the leader, a builder and the relay killed or wiped, a site's leader killed, a cancellation, a rollback, a newer release, a promotion, and a second app with the same files. Some had a site or a relay of 3.1. Agents, a site's disks and the whole ground were struck just after the last part. All ran within 5 s of the fault, but for the first and last rows above, a wiped site of one computer (39 s), and damage to every controller's pieces at once (66 s).
- **Real size.** Python, PyTorch, MKL, Traefik and Spark, 2.18 GB in 24,189 files, were installed in 170 s and upgraded in 45. Each time the builder was killed while it made the patch, then the ground's leader, and then the site's only controller, which is also a machine. The fleet took 19.6 GB, so 4 GB was not tried. **No decoding machine was killed:** both patches ended at `raw`, and nothing was lent.
- **Uploads** of 200 MB were broken off at 60%, by killing the client, its replica, or the client and all three replicas. Each then sent 80 MB. A full ground refused before the upload, and still took a small deploy.
- **A machine's disk.** Its files and packs were changed, cut or removed before an upgrade, while one was laid out, under a hold and before a restart. A full disk only delayed the release.
- **Jars.** Fat jars of 30 MB, nested up to four deep, came back bit for bit from `patch make --swift`, and in format 3 from 3.1. Media reached sites of both levels, since they carry no patch.
- **42 agents,** one or three at a time, kept to `maxUnavailable` through crashed instances, killed machines, a restarted agent, a hold and a change of leader.
- **Not tried:** nested jars under LZMA, parts that a second builder checks, containers, and links with a delay.

## Five late fixes, and two limits

Each change was read, and then tried on real processes at c35d38ed, on three cores.

| Found | Cause | Outcome |
|---|---|---|
| A UDP server's machine gained an address and answered from it, while its agent, the client's agent or all controllers were down. In two runs of the three cases, 1 of 120 datagrams was answered, against 239 of 239 at 04c390cd. With every node up, answers were lost for up to 2 s | Since 7c4fce28 an answer's address must be on a list, which passes through all three. Nothing tells the forwarder that its list is stale | Known issue. To revert would let any host answer again |
| An upgrade during a scheduled run leaves its `run-guard` as a zombie, until the agent restarts | The program that waited for it was replaced | Left. It costs one process number for each such run |

- **`site restored`.** Stateful replicas and a hook were deployed, the disks copied, a second generation deployed, and the copies put back with the link cut. The sites were one computer, one with a second machine, one with a standby, three computers with one machine or two, and three controllers with two machines. All of a site was put back, or one or two computers, once past a deploy that the third had missed. No older generation started, each replica kept its data, no hook ran twice, and each site took a third deploy. In four partial cases, 04c390cd waited for the ground exactly where this program did. In eight more runs, every node was told while files waited in outboxes: also on disks of 3.1, with apps running, and with a machine that returned late. Each file reached the ground, and no replica began on an empty directory.
- **UDP** was answered between network namespaces, from a second address, after restarts of agents and controllers, a rollout and a move, and between containers.
- **28 urgent rollbacks** on three machines, of processes and containers, came 0.1 to 1.2 s after a release that crashed, lacked its command or was rolling out, or a killed agent or leader. Each was done in 1.1 to 1.5 s, with 1 s of `minHealthy`, or in 4.1 to 4.6 s with an agent frozen for 3 s. None met the 30 s wait for an older start.
- **Scheduled runs,** as processes and containers, gave their exit codes, had their signal at the timeout, and left nothing running. They outlasted an upgrade from 3.1 and a return to it. A container also kept its timeout with no agent, was told apart when out of memory, and left a shared `/proc` alone.
- **Not tried:** IPv6, an agent without root, load, and a start that is really slow.

Two rows had moved to the limits, and went back. In both no node can know, but one could prevent it, at a price.

| Row | The argument | Against it |
|---|---|---|
| Glued base64 | To hold back only the lines that end in the secret's first character would tell that character | The writer does so already. For a secret whose base64 begins with `Y`, `answer: Y` and a line break show as `answer: `, while `answer: X` shows whole. With `telling` at 1 the row's test shows no bug, and two others fail, since an innocent `in sync` loses its last letter |
| Two of three computers | Every disk is as after a power cut | True. But a record that needs every keeper prevents it, waits for no round trip, and [was built](bugs/one-computer-counted-as-two-keepers.md#the-case-that-was-left). Deploys would then wait whenever a computer is down, as they already do in three cases of six. The move had also narrowed the assumption that two disks may be lost |

## Four gigabytes, a wide ground, the manual, and the last features of 4.0

All ran as real processes on three cores of a busy computer. Each script that showed a find was run again after its fix, and no longer showed it.

| Found | Cause | Outcome |
|---|---|---|
| On Windows, `outbox get` wrote `Case` and `case` over each other, said that it had written both, and named the crate to discard | Names were told apart as Linux does | Fixed in 3aec1ab2 |
| In a scheduled job, 7 to 34 of 300 calls of `setpgid` failed with `EINTR`, where none had | A fix had made such calls wait for the shim, and a signal ends that wait | [That fix was replaced](bugs/scheduled-run-outlives-its-shim.md), in e04e5116 |
| A site of one controller lent nothing to machines 1 and 2 | The first three machines were taken for controllers | Fixed in 4afb9766 |
| Of two requests for a logbook's detail in one outage, only the later was answered | Each replaced the last on its way | Fixed in 93617906 |
| Past 128 clusters, each wave had its followers warn of a bad signature | The canary sent its success to clusters that lack its key | Fixed in 13f5c6a2 |
| Under overload, `queue cancel` was turned away | It counted as routine | Fixed in 13f5c6a2 |

### Real size

Python, two versions of PyTorch and Spark, MKL, a language model, Traefik and Go made 3.93 GB in 54,503 files. The site had five computers, and its one controller had one core. Each start checked every file's hash, and their number. The program was 63cd0f2b.

| | Patch | Killed on the way | Until it had checked itself |
|---|--:|---|--:|
| Install | 1.53 GB, in 33 parts | The builder as it sent its patch, the ground's leader, the site's controller | 140 s |
| Upgrade of three packages, and of 120 MB of weights | 34 MB | The builder, for good; the ground's leader; two machines as they decoded; the controller | 86 s |

Every byte was right, and 14 units were lent. The fleet took 27.5 GB at most. It took three runs to strike a machine that decodes. In the first, a link of 60 kB/s still got the `rough` effort, and every byte was right too. The second had the best effort, since its contact was hours away, and showed the bug in lending. It was stopped as it laid out the upgrade, when it had taken 31.7 GB of the 30 allowed.

After the changes to saving and laying out, at c35d38ed, the same kills gave 125 s and 91 s, and every byte was right again. So it was with 1.1 GB. These are single runs beside other work, and compare no speeds.

### What held

- **A ground of 1,100 clusters,** three of them running, saved 616 generations in 70 s: deploys to all with and without waves, cancellations, rollbacks and narrow deploys. A replica, mostly the leader, was killed, frozen or slowed six times, and 196 submissions got `Retry-After`. Each answer was in history once, and no refused one was. No urgent one was turned away, and the slowest rollback took 5.6 s. The three replicas' status and four watches agreed with history, and status did again after a restart of all three. So it was with 959 generations at a5c7d6fe, and with 144 under `-race`, which found no race. There the slowest rollback took 57 s.
- **A plan that repeats** kept to its paid contacts through merges, a moved contact, an added site and a restore, also with a relay and a site on 3.1.
- **The logbook's budget.** A spike of three minutes came unasked. Detail came when it was asked for while the controllers were down, with the ground's leader killed meanwhile.
- **Trees.** 382 starts of drawn trees, as processes and containers, each listed what it ran from. Apps wrote in their trees, disks filled, and nodes and the client were killed midway. About 1,000 files were damaged, many beneath the file system and then read back into the cache. No start saw a wrong byte, mode, link or name. Of those starts, 255 came after trees were laid out in fewer calls.
- **Error lines** were counted exactly for an app, a container, a crash loop and both kinds of scheduled job, through killed agents and controllers, an upgrade and a changed secret. No secret showed: plain, in base64, of several lines, written in two halves, or at a cut. A pattern could not test a guess at one. A hook's lines are not kept.
- **Large files** of zeros, short periods and sizes at the sections' edges gave 3.1's release on 1 to 16 threads. One that was overwritten, cut or lengthened as it was read was refused.
- **Other fixes.** A canary that exited three times with no agent failed its probation, and opened no wave. A site that was put back from images, and told so, started nothing older and ran no hook twice. A scheduled process and container ended with their shims, and their neighbours did not. UDP answers kept coming from a machine's new address.
- **The manual.** From the package, every command of the first fleet worked as written, also with two ships on the same address behind NAT. So did the upgrade from 3.1, in nine minutes, and four restores, from before and after the tickets and the upgrade. Five gaps were filled. The demo ran from the package, and without root from a clone's `go install`.
- **Windows,** under Wine, gave Linux's release for a tar, a zip and a directory, and applied, fetched, backed up and made tickets.

**Only time.** With the ground down, a second wave began at once after a first deploy, and 25 s after its canary in an upgrade that followed it closely. Under 3.1 it also took over 15 s. It was not traced.

**Not tried:** systemd, macOS, git on Windows, the console, Kubernetes, power cuts, and the fixes to logins, sign-on and promoted images.

## The speed work for forty thousand sites, read again

One tester read the worker that signs notices, paced bookings, reports that pass others, cold replicas, the faster copy, and the freeing of unfinished uploads.

| What went wrong | Why | Outcome |
|---|---|---|
| A replica installed a copy that lacked keys, and ran with it | The LAN drops a message over 16 MiB and keeps the session. With one part under way the copy stalled. With four, the later ones came | Fixed: parts are numbered, and 3.1 is asked for one at a time. It was shown only by dropping a part in a test, and no record that large was found. With one, the copy would begin again for ever, and log why |
| Notices stayed unsigned until the next was posted, or a contact opened | A charter took back the worker's batch. If all of that had been replaced or withdrawn, nothing set the alarm | Fixed. It was shown in a test, and not on real processes |
| An upload that paused for 2.1 or 4.5 s in each attempt failed after ten, with "no such upload is in progress" | While others keep asking for room, 2 s without a request counts as broken off | Open. It was shown on the depot's fixture, asking without rest. With nobody asking, those uploads were saved |

### What held

- **Signing.** 400 drawn runs posted, replaced, withdrew and hurried notices while a worker signed, with cutoffs, exports, new charters, signing again as for a new key, and changes of term. The site got each slot's last version, and never an older one after a newer.
- **Races.** `lab ground` with 500 sites and three apps ran under `-race` through releases, waves, new plans, killed leaders, emptied replicas and outages. It found no race, and its 1,501 rows were right. That build had neither fix.
- **Leaders.** A real ground of 3,000 clusters, none running, had one, two and then three replicas upgraded from 3.1. At each step all three were killed together, the leader was killed three times just after both others had restarted, and a disk was emptied. All answered under a leader within 4 s. Whether a survivor was still cold at the kill was not recorded.
- **Uploads.** 122 releases that shared chunks were saved on the depot's fixture under `-race`, half of them after breaking off, while every replica was asked for room without rest. All stayed whole, and no upload that paused for 1.5 s or less failed.

**Only read:** a site that is retired while its notice is signed, paced bookings, and reports that pass others. Status cannot go backward, since a report is checked for news again as it is applied. A region with only news is booked after every region with work, so it waits for as long as that line never empties.
