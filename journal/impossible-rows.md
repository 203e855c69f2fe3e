# Which known issues are limits

The design for 4.0 called 32 of the 134 known issues of 2b1b8942 impossible to fix. A reviewer who wrote none of the code tried to refute each: could some node know, would a safer default or a refusal end it, and does the row cover more than its argument? A fix may not make control wait for a round trip in ordinary use, or add a rule about which release runs.

**This is a review by reading, made in under ten minutes.** It read each row, the manual's limits, and the test of each row that has one, but for the saved seeds. Of the product it read only parts of the code behind rows 1, 7, 38, 48, 50 and 107. No proposed fix was built or run.

23 rows are limits, and moved to [the promises](../docs/promises.md#limits). Nine stay known issues, whole or in part. A limit's test is named `TestLimit…`, and its script is listed in `test/known/README.md`.

## Refuted, whole or in part

| Row | The argument | Against it | Verdict |
|--:|---|---|---|
| 7 | Without root or a user namespace, a later mount cannot be hidden | The agent does not try such a namespace for a restore. One with private mounts would not see the disk | Fixed. A limit remains for hosts that forbid the namespace |
| 23 | Those times have had their runs | In the test they have not. The takeover wrote them off by a clock that was 50 minutes fast, and the test beside it keeps the schedule at 100 minutes. The time in the ground's answer could bound what is written off | Bug for times that were written off. Limit for times that had a run |
| 36 | A fast clock, or a relay that delivered unheard, leaves the same bytes | True of a staged generation. But the ground could commit a mark before it first hands a generation to any link. One with no mark, on a ground that was not restored, cannot have run. That costs a write among the replicas, and no trip to the site | Bug for what was never sent. Limit for what is staged |
| 37 | The silent keepers may have begun it, so it starts or the app stays down | That is a choice, and a staged generation makes the other one: it stays down until it is due. Here the release had not even arrived. The seed was not replayed | Bug. Keep the window, or show that it must be so |
| 38 | No write is conditional on another object | A write can be conditional on its own object. In the test the newer generation has written that very object. Read its `resourceVersion` before the fence and write on that condition, or create it if it was absent | Bug for an overwrite. Limit for an object that the newer generation left alone |
| 48 | Without root there is one user | From Linux 6.12 Landlock can confine signals to a process's own domain, and the agent does not ask for that. It has no right for `chmod` | Limit. That scope is one for each start, so it would also stop a hook or a health command from signalling its own app, as `pg_ctl status` does |
| 68 | One directory cannot be shown to two owners | True, but the agent knows that before the hook. It could fail the deploy by name while an instance of another user serves, and leave that its data | Bug. It left the limits |
| 80 | Nobody knows whether the job ran | Holds for seed 53000270: both records are gone. Seed 61001316 is not traced, so the argument says nothing of it | Limit, but for that seed |
| 107 | Damage can always follow the last check | That covers seconds, and is a limit already. The row is about two minutes, for which a seal trusts the kernel's cache. Reading every byte again just before the start would find it, at the cost of that time in each rollout | Bug |

None was changed here. Each is in a part that was being rewritten, or needs a new record or a measurement.

## Limits

| Row | The argument | Tried against it | Why it stands |
|--:|---|---|---|
| 1 | A young image looks like a power cut | A shorter period; a mark at each clean stop | Both only narrow it. To close it, the keepers must record each write of the app |
| 2 | No disk or report that knew of the move is left | Have the retiree or the new machine remember | The retiree was off, and the new machine's image is from before |
| 11 | A sound release leaves the same record | Count only unbroken time | No release would then pass at a site that is off every night. This is a chosen side |
| 12 | Alone, a site cannot tell which time was wrong | Trust the later setting | A clock that is set wrong would repeat runs |
| 25 | The run may have been made | Record each run on the standby first | A run would then wait for a dead standby, and lost disks lose that record too |
| 29 | Every disk agrees | Ask the ground at each boot; a hypervisor's sign of a restore | The first waits for a trip after each power cut. The second misses a copied disk |
| 30 | Only the lost keepers knew | Start nothing older than the newest that was saved | Every app with a deploy on its way would stay down after the override that was to bring it back. A chosen side |
| 31 | No check is in the same instant as the start | A lease; a second check | The freeze can follow either |
| 33 | No disk has the lost entries | Wait for all three replicas after a restart | In the case all three answer, and agree |
| 35 | The backup and the clock are the same either way | Random epochs; refuse deploys until a report | Random ones have no order, and the refusal waits for a trip |
| 39 | Neither it nor the ground has heard | Always wait for the second computer | A site whose standby is dead would stay down after a power cut |
| 42 | The ground cannot know what the backup lacks | Allow nothing, and not a twentieth | An urgent fix would wait for a trip. A chosen side |
| 46 | An empty site must call to learn what it has spent | Have the shore stop answering | The call itself is paid for |
| 47 | Nobody who has the revocation is in reach | Doubt every site until an admin confirms | Status would wait for a person, who may not know either. A chosen side |
| 50 | That `chmod` changes no mode | Keep 0600 under umask 077 | One commit would be two releases. 0400 says what is meant |
| 62 | A newer generation may have begun among the silent | Restart anyway | Another test has a history that looks the same to that machine, and in which this breaks Ordered |
| 69 | 2.0 left nothing that marks the volume | Guess by the owner | An administrator's directory would be shared, which the test beside it forbids |
| 74 | Two controllers see the same either way | Go on with the newest that they have | An old disk looks like a power cut, so an older dump could be loaded in silence |
| 86 | Only the receiver knows | Post an end for every possible key; post the list of open alerts | The first has no bound. The second would help, but only a receiver that is written for it |
| 104 | Kubernetes does not say who wrote | `managedFields` | It names the program, and both may use `kubectl` |
| 109 | A copy looks like a machine that has moved | Tie a machine to its hardware | A copy of a virtual machine can keep that, and each repair would wait for a person |
| 112 | 2.0 deleted the hash | Audit every unknown token | It could not be named, and anyone could fill the audit log |
| 126 | Nothing tells it from the app's own | Delete an empty file at a dropped entry's path | The app may have made it, and an empty file can be data |

## A second attempt at the rows that stay

These were weighed by reading, and none was built then. The first two have been fixed since, and the third stays: see [the run](bugs/scheduled-run-outlives-its-shim.md), [the damage](bugs/start-trusts-an-old-check.md) and [the computers](bugs/one-computer-counted-as-two-keepers.md).

| Row | Tried | Why not |
|---|---|---|
| A scheduled run's new group outlives its shim and agent | A PID namespace, whose end kills all; `PTRACE_O_EXITKILL` | The first needs root, changes every pid that a job sees, and takes its orphans from the shim. The second stops the job at each signal and bars a debugger. A cgroup kills nothing by itself |
| Damage within a seal's two minutes | Ask the kernel whether a page was evicted | It forgets that once the page is read in again. Only a second reading finds it, in every rollout's time |
| Two of three computers are put back | Record on all three | Right, but a dead controller would then stop every deploy, which is what the site grew to prevent |
| Over 100 refused alerts | Count none that was passed towards `mostRefused` | Each post that is taken rewrites every refused event before it, so the queue needs another stored form first |
