# Single fixes

The changelog has one line for each family of fixes. These are the lines that those replaced, as they were written. Later fixes are only in [bugs/](bugs/README.md).

## 4.0

- After the ground was restored or vouched for, a site's leader asked only once which of its crates the ground still had. If a relay lost that waybill, and no other crate was under way, the site kept its old crates, and sent none that the ground lacked, until its next crate or leader. It now asks again when the answer is overdue. Tests: `TestARestoredGroundIsAskedAgainUntilItAnswers`, saved seed 73401466.
- A site with one controller took machines 1 and 2 for controllers too, and lent them nothing to decode.
- The undo of a commit made its repeat required, for required code from before it, and the repeat then waited for a group that was undone. Such code needs only the deploy that was repeated. Test: `TestARequiredCommitBeginsThoughTheOneThatRepeatedItIsUndone`.
- If a commit first ran by the undo of the next, only the app that failed reverted: its group named deploys, and the records had the rollbacks' numbers. A rollback now answers for the deploy that it returns to. The rule is the cluster's, so a site of 3.1 lacks it. Test: `TestACommitThatFirstRunsByAnUndoRevertsAsOne`.
- The undo of a commit that had failed behind one on probation sent its apps to different commits, since each judged the earlier one by its own outcomes. All now return to it, unless one of its own deploys was at fault. Below level 4 the change has no repeats to undo, so the bug remains there. Tests: `TestUndoingAFailedCommitReturnsItsWholeGroupToTheOneOnProbation`, `TestUndoingACommitPassesOverOneThatFailedWhileItWasRepeated`.
- `apply` refused a commit that put back both code and its Files, and told the operator to put back both. The client tries each member alone first, and that trial could not see the Files. It now leaves that question to the change. Test: `TestEarlierCodeIsNotRefusedInATrialThatCannotSeeItsFiles`.
- A logbook was "complete" to a moment at which a machine had been cut off, unnoticed, and a drain that two leaders were given was entered twice (row 134). It is now complete only to ten seconds before a parcel, and a duty is known by its request. Ending at each machine's last entry was the plan, but a quiet machine would have held the whole site back for minutes.
- `apply` refused the commit that mends the setting with which a release failed on its canary. It now goes ahead if that cluster is in an earlier wave than all that the release has yet to reach.
- The ground kept all of a purged app's releases for as long as the site was silent, if its last report was the removal's own, which still lists the release as held. Now only Files do, or a release that the site says it uses. The clock's guard was suspected, wrongly.
- With two replicas frozen, the console said a third of the time that it had no connection. The browser's cache held its question to the third behind one to a frozen replica, since they have one address. After a reload it now names those that are down, too.
- A replica whose restore began before the crew's hold started during it (row 41, seed 61001565). It did ask again, but a permit goes by the keepers' value, which a hold does not change. Refusing every first start under a hold would have left a machine empty whose old instance had just been stopped, so the agent says that it has been restored.
- A machine that a lower `machines` drops counts as one that may still run its stateful replica (row 40). Controllers that had restarted did not track it at all, so they now track every home.
- A machine's mark that the good release had settled there outlasted that release, so a revert took room that had been given away (row 43). The agent notes that its slot was emptied. Clearing the mark was rejected, since Kubernetes' pruning reads it.
- A member of a group whose room was taken says that it stays (row 44). To keep that room instead would block the app that the group waits for.
- Setting a machine's data aside stopped its instance outside the plan, and so outside `maxUnavailable` (row 81, seed 61000881).
- An app keeps no room or port for its revert from an app that it needs and that has no instance (row 82).
- The release that an unfinished removal spares is reported as in use, so the ground keeps it and counts it while controllers lack a copy (row 110).
- A reference to a `LODESTAR_` variable that the app lacks became empty (`adopting/misspelt-reference-is-named`). It is refused, as is a slip of one letter in a process's `env`. The first version also refused `$(LODESTAR_DEVICE_GPU)` in an app with no GPU, which is how one hides them.
- An app file of 17 kB took 1.2 GB of an agent (`newest/small-app-file-takes-little-of-an-agent`). References in `env`, files and commands are counted at submission, and an agent stops at 8 MiB.
- A list of four million entries took 1.2 GB of a replica (`newest/long-list-takes-little-of-the-ground`). The marks that can begin a value are counted before parsing, for manifests too, and a replica parses two app files at a time.
- A second image with the same base was forecast at 14.6 MB, and sent in 0.02 (`edge/shared-base-is-not-forecast-as-new`). The planner draws on other apps' releases for a first install, and the guess did not. It now counts those that all such targets hold, in a dry run too. If only some hold one, it stays too high until the patch is made.
- `wait` for an upgrade of Lodestar, or its removal, ended before the standbys had followed (rows 130 and 103). They take a program only once it has settled, so the generation cannot wait for them. Each now says what it has proved, reports name those that lag, and the client waits. Tests: `TestAReportNamesTheStandbysThatHaveYetToFollowAnUpgrade`, `TestAWaitForAnUpgradeLastsUntilTheStandbysRunIt`.
- A sound follower was once called deaf to a link that was cut before it had ever answered (row 131). That run left no log, so the cause is inferred: one bundle that only another replica got was enough. A follower that has never heard a link now needs two such words, a minute apart. Test: `TestAFollowerIsNotCalledDeafForOneBundleOfALinkThatItNeverHeard`.
- A fix and the upgrade that it passes may each renew every chunk of one program. Only one base was then sampled, and the fix was forecast behind the upgrade (row 99). Both are now sampled, in a dry run too. That needs level 4, since replicas store the result. Calling the forecast an upper bound would have left it useless where it is needed most.
- A forecast had the bytes of the effort that its patch would get if it were begun at once and alone. A backlog or a closing window can hurry it later, which no forecast can know, so it now gives the most hurried size too (row 133). Times and costs stay those of the likely size. A fix that passes an upgrade was not scaled to its effort at all, and now is.
- Row 89, the bound of 100 refused alerts, stays. One entry for each alert would not bound the work: each post that passes them rewrites every refused event, since 3.1 cannot post a queue that has gaps. With thousands, a faulty receiver would load the ledger.
- On a site whose computers are controllers too, apps were given a host name that need not resolve, though the fleet had the address.
- A cluster that heard only gateways kept a wrong clock. It now asks the ground once for each leader, and moves its time by the least that fits the signed answer.
- `data-lost` named a purged app, after a takeover or a return to an image from before the purge.
- With the first of a site's two computers dead, `site status` on the second said only that nobody could answer. It now names `site override`.
- A disk that became read-only ended a node with a stack trace, and each later start blamed another process. The node now names the disk, and exits.
- A login that podman had saved was missed with no `XDG_RUNTIME_DIR`, and in `~/.config`. An index with an entry of an unknown type could not be pulled.
- One route that refused a train of datagrams ended segmentation offload for every peer.
- A kubeconfig's `proxy-url` was ignored.
- An app could pass `resources.memory` by as much swap as the machine had.
- The package let `needrestart` restart all three replicas at once, lacked `ca-certificates`, and disabled its units at a plain removal. A `keys` file that root had replaced kept a node from starting; the unit now takes it back. These were found by reading, and no systemd ran.
- A running hook whose Job has `manualSelector: true` was replaced by a second, since its pods were found by `job-name`. They are now found by the Job's selector.
- The console's Roll back ticked the clusters of the newest generation, and so reinstalled an app that had just been removed from one. It passes over removals unless one is chosen, or no cluster has the app. Test: `TestConsoleRollsBackTheClustersThatHaveTheAppAndNotItsNewestRemoval`.
- The audit log called a refused forecast a deploy, and had nothing of a console's deploy that quota stopped, since its button was disabled. A forecast is now a `dry-run`, and the button makes the same audited check as the command. Test: `TestTheAuditLogTellsAForecastFromADeploy`.
- A promotion's audit entry listed every cluster of its generation, and neither "promote" nor "purge" found anything. Test: `TestAPromotionIsAuditedWithItsWaveAndFoundByItsCommandsName`.
- Seed 83501785: a scheduled job made no run for three days, and said nothing, while an app that it needs had no room. The paused generation was a bystander. Its note now names that app. Test: `TestAScheduledJobSaysThatItWaitsForAnAppThatIsDown`.
- Seed 83500119 was the checker's fault. A required job was saved while its site's takeover awaited the ground, so its run may have been made, and it rightly waits for a decision. The checker allowed that only for a hook.
- A required deploy that `apply` sent again waited behind its own stranded generation (row 102). One with the same release and spec now takes over the requirement. Test: `TestAStrandedGenerationThatIsSentAgainTakesOverItsRequirement`.
- Cancelling a pruned chain's new deploys from the bottom left the needed app installed (row 106). That is refused, and names the user. Test: `TestAChainThatWasPrunedAndDeployedAgainIsCancelledFromItsUsersDown`.
- A write that waited for keepers that were down, such as a pause, a deploy behind a wave or a restart, kept the app's lost replicas from healing (`newest/pause-keeps-no-app-from-healing`). Deferring such writes would have missed the one that is under way as the computer dies, so the controller now heals what has settled beside any waiting write.

## 4.0

- A site that listens for a gateway served any caller if the plan had no contact back, since no proof could be counted on. It now always waits for the proof, and `init` refuses that set-up. The ground does not know sites' gateways, so `contacts apply` cannot; the node logs it. Test: `TestAStrangerIsSentNoBundleOverAOneWayLink`.

## 4.0

- Under systemd, an upgrade that ran out of memory on trial was tried for ever, since the unit stopped with it. Every unit now has `OOMPolicy=continue`.

### The changelog's longer list

- **Reinstalls.** At level 4, a node that is reinstalled from an older package does nothing but repeat its upgrade. It loads no dump over data, and passes no freeze.
- **Going back.** Rollbacks, cancellations and healing no longer go back past a release that runs, such as one on probation, or one that was staged and fell due on their way. Reverts keep to `maxUnavailable` and to machines' offers.
- **Lost disks.** A site takes all that the ground knew, raises `data-lost` if it was put back, and repeats no scheduled run. A frozen leader is no longer taken for a site that went back. A probation's fallback is sent again.
- **Overrides.** The third of three controllers no longer crashes after one, and a hold that was lifted since does not return. A job keeps its schedule after a clock that was a little fast.
- **Canaries.** A release that keeps exiting no longer opens a wave or passes a probation because one exit met a restart of its agent.
- **Load.** A busy leader is no longer taken for deaf and replaced. An exit status survives a full disk.
- **Commits.** What a commit does, and what `wait --change` answers, no longer depend on when reports arrive.
- **Files.** Code starts only on the Files of its own commit, or those that were deployed for it. `apply` takes a commit that puts both back. Reverted code gets none that were replaced before their verdict. Status says which an app keeps, also while it lacks a machine.
- **Releases.** No release's file has a hard link from another's, which ONNX refused.
- **Outboxes and restores.** A file that had to wait displaces no newer one, and boxes work on NFS. A restore keeps off a late disk without root too, and a power cut just before one starts no replica empty.
- **Freezes and holds.** A cancellation does not pass a freeze on an earlier deploy's leave, and a restored replica waits for a hold.
- **Links.** A piece that is lost with the ground's leader is sent again in a minute. A trunk that loses a burst of datagrams repeats them within seconds, where it could idle for minutes. A link that left the plan works when it returns. A site behind a relay of its own misses no window that its release fits. A standby pays for no other bearer's use of its proxy. A relay's restart, lost disk or briefly full disk costs a transfer seconds, where it cost up to two minutes. An idle link takes a new patch at once.
- **Kubernetes.** A revert takes back a filled `env`, a running hook is not replaced, and a frozen machine overwrites no newer object.
- **Sign-on.** A revoked operator cannot return with an earlier ID token, and a mistyped issuer is refused. Groups are read from UserInfo too, and PKCE is used where it is required.
- **Status, the audit log and the console.** Roll back reinstalls no removed app, `wait` includes standbys, forecasts count what a cluster has of other apps, and the crew is told of a failed disk. A crew's command that is repeated through an election acts once. No alert is dropped because its receiver refuses many.
- **The package.** `needrestart` restarts no node, and a removal leaves the units enabled.

## 3.0

- A `restart` of an app that is below its floor is answered with that reason, and no longer waits for good (seed 21000453).
- A cluster that has lost its last good release is sent it again while the crew holds the next one, so a revert then waits for no round trip (seed 21000732).
- A purge that a cluster repeats after losing its record no longer stops the instances of a later generation (seed 21000142). The order carried the last good generation's number, so agents obeyed it.
- A ground replica whose clock is hours ahead no longer refuses `--at` as past (seed 12002328). The client sends `Date`, and a replica that disagrees with it sends it on to another. Trusting the client instead would let a slow laptop begin a staged deploy at once.
- After a planned absence, an obsolete release no longer crosses the trunk first, and what a failed far window lost goes in the next. A shared patch is not left for a later window than one of its clusters needs.
- `data-lost` no longer says that a cluster lost its disks, since it can also follow `site override` and `site retire`.
- A token for some clusters is not offered the name of another after a typing mistake, and `clusters` counts only the apps that a token may see. The suggestion now comes from the command line, not the API.
- After a cluster has lost its keepers, `history` calls a generation that may have run `unknown`, and a disk from before a purge loses that data again.
- `queue cancel` after an unreported rollback and `--to last-good` no longer goes back further than either. Below level 3 it is refused.
- A ground that is restored in place gets the newer plan back from its sites. From level 3, a node that is installed with a relay's or a cluster's key before that is applied no longer cuts a cluster off. A release that is deployed again reaches an unheard cluster even if the ground and its relay have restarted meanwhile.
- A scheduled job that is rolled back past its failed runs reads `running`, and one with secrets keeps a changed `schedule`. From level 3, a rollback meets a need for a skipped one that returned to the same deploy.
- No `data-lost` for an app that never ran while every machine kept its disk, and no `controller-down` for a restart. `cluster-went-back` outlasts a change of the ground's leader.
- A dry run samples the release as a saved deploy does, so it tells an edited file from a new one that takes its place.
- A restored ground no longer replaces the sites' plan with its backup's. Gateways end TCPCL sessions as RFC 9174 says, and obey an unknown block's flag to delete its bundle.
- The last good release replaces a broken instance behind a stuck upgrade. A rollback or revert does not wait out `minHealthy` for each replica. The crew's hold stops restarts too.
- A stateful upgrade counts a rebooting replica against `maxUnavailable`. A restart or drain that waits for a needed app says so.
- An instance's address stays listed while its agent restarts. A rollback meets the same `needs` after a cluster has lost its log or its disks.
- Nothing waits for a report any longer after a removal, a recalled patch, a lost waiver, or the loss of a cluster's disks while a removal waits. Required deploys that pile up count against the quota only for what they add.
- One commit is one release, from any checkout, cloned and pulled under any umasks, so `apply` runs no job again. A cluster that has been retired or has lost a label blocks no file, and what an interrupted `apply` saved can be pruned, from level 3.
- Kubernetes: a revert restores upgrade hooks' settings; a claim outlives any owner; what cannot be pruned no longer makes an app unhealthy; a CronJob's stranded run makes way for the next; and an API server that hangs fails no release.
- `queue cancel` starts nothing that a cluster has skipped, and says what else it undoes. A rollback says where the same release stays, or a purge goes ahead. A sound upgrade of a relay or the ground is not called stuck. `apply` saves no part of a circle of `needs`. `fetch` takes any number of clusters.
- On cgroup 2, apps' control groups stay in the subtree that systemd delegates to `lodestar-apps.service`, from the first boot with this package.
- Webhooks stop at `410 Gone` and keep to `Retry-After`, and an event that is always refused holds back no later alert. The packaged Prometheus rules no longer fire for an alert that has ended.
- After a cluster has lost its disks, `data-lost` also names a replica that a lower `replicas` had stopped, if its data is gone.
- After a cluster has lost its disks, no replica starts empty or on stale data while another machine may have its own, and a disk from before lifts no hold and repeats no restart.
- After a cluster has lost its record: a generation that had outrun its pause starts again, a purge that was overtaken is repeated on an old disk, an instance that missed its stop is stopped, and status counts no old instance that has since died.
- A cluster that loses its disks starts nothing older than it has reported, even if a restore has cost the ground that generation. Status asks for a deploy.
- A cluster whose new leader has too few keepers raises `cluster-problem` after about a minute, not ten.
- A site that is put back from images is heard again, and catches up.
- A canary that is down, crashing (even if up at each report), failing its runs or still reverting opens no wave, even with `--tolerate`.
- Pulls resume a broken layer, wait as the registry asks, read `REGISTRY_AUTH_FILE` and podman's logins, and take an index with no platforms or a registry that gives no digests. An image for one processor can go to the `machines` that have it, and `deploy` names a program that is built for another.
- Alerts miss no outage: one is posted again when it gets worse, and dead standbys, failures between contacts and generations lost in a restore raise one. A sound `restart` raises none, and an old trouble is not given as a new one's cause.
- Forecasts count a new file's bytes and only the trials that remain. An `eta` is never in the past.
- The console no longer deploys a file's old release while a chosen archive uploads, reinstalls a removed app unasked, or shows a failing scheduled job as succeeded.
- `machines`, a retirement and a drain name the data at stake. The audit log has the crew's commands, and what a revoked token tried.
- A refused action has one audit entry, which names what was tried. Searches find pauses, messages, and deploys to several clusters.
- A halted wave, a drain's answer and a refusal by label name no cluster or app that the reader may not see.
- On a machine: a secret is masked inside longer base64; `logs` shows the last words of a start that failed; `fetch` brings a file that grows, and follows absolute links within the data; apps with `cpu` take the least used cores; two apps can write one volume; and an entry of `files` that begins with `#!` is executable. `examples/backup` keeps 30 dumps, and none of an empty database.
- A stateful replica does not start if its data is deleted just before, and does not wait for `data adopt` over a copy of a directory that it had emptied, or after a purge by 2.0. A second app can write to a volume that 2.0 gave to a container, running or stopped. No line break shows the start of a secret's base64.
- An agent of a raised cluster does not fall back to an installed 2.0 after ten failed starts.
- Kubernetes: a deploy that fails after calling a removal off is reverted, even if the controllers have lost their log, and a later `--abandon` does not take back a purge's own.
- Controllers that restart are no longer called impaired, and one whose disk is full no longer keeps another from joining.
- A node that loses its state after a change of keys recovers over a link that never closes.

## 2.0

- After a cluster has lost its disks, a stateful replica waits for a machine that may have its data, until that returns or is retired. It could start empty elsewhere.
- An agent's restart no longer ends a blocked purge as `removed`. A machine that cannot purge after `removed` shows in `status`, and raises an alert. A held failure keeps its cause when another instance crashes.
- A revert or pruning no longer deletes a StatefulSet's claims that lack its labels. A claim whose owner cannot be read when a custom object is deleted is made its own owner too, so that it stays.
- A Kubernetes update that an admission policy or a webhook refuses fails the generation. The object used to be deleted and made again.
- A Kubernetes release that breaks its own `APIService` is reverted. A CronJob's run that was made while the app's machine was down pulls from the next.
- A bare ReplicaSet's or ReplicationController's pods follow its template, and the latter gets `env` and `secrets`. A Pod that runs once runs again when its image changes. A `v1` List may have a name.
- After a cluster has lost every disk, an old one that returns moves no stateful replica and repeats no scheduled run. An app runs again although a staged generation or a held removal waits. A drain, retirement or enlistment from before the loss is refused; ask again.
- After a restore of a raised ground, a wave does not open over a pause or a withdrawal that its cluster has. A wave that has halted since may need `rollout resume` as well as `promote`. A waiver that the ground has lost still counts on the cluster.
- An instance with a health check is proven only by a check that passes after `minHealthy`. One whose command has exited is not counted as healthy, or published, while its other processes are stopped.
- An app that is deployed after a removal, or becomes a scheduled job, returns to its latest data, if that machine is in reach.
- A revert, or a drain during a restart, keeps serving instances until their replacements are proven. The crew's hold, or a long hook, stops no replica that a rollout has added.
- `site hold` also stops a hook or a job's run that has yet to start, and an upgrade of Lodestar that is under way, on nodes that no longer run 1.0.
- Under `onFailure: hold`, the last good release is healed until a later one may have run. After a held hook's failure, status names the release that serves.
- Stateful apps that begin together spread over the machines. A stuck change of `machines` gives way to a newer generation at once. A rollout that waits 30 minutes for a machine to get its release names that machine.
- A rollback to an earlier release, or a deploy of one, no longer waits for a report where later generations had let it go. An export has a release that the cluster holds only for another app.
- A hook or a job that exits with 0 when `stop-apps` stops it is `unknown`, not a success. A daemon ends with its instance even if the shim was killed.
- A new `VOLUME` goes to the app's user at its first start, whoever owns it in the image.
- `replicas vouch` through a load balancer cannot reach a replica on 1.0 by mistake.
- Agents that return to 1.0, by `remove lodestar` or with a new disk, no longer stop their own upgrade. `import` refuses media whose intents are all signed with a replaced ground key.
- A retirement counts though a later drain arrives first.
- A release whose command has exited is not proven while its other processes are being stopped. An app's last output is kept when its log's disk is slow. A hook's timeout outlasts a restart of its agent.
- Under `onFailure: hold`, no old release starts during the next hook, nor one whose hook failed. A release that an earlier held failure left serving is restarted, and a replica that was replaced stops when its machine returns.
- The last good release is healed, or runs on its schedule, while no machine fits its upgrade. An agent's restart during a long hook moves nothing.
- An app or job that becomes stateful stays with its data, and a stateful app's hook waits for a replica that has some. A deploy that lowers `replicas` goes on if none that remains has a machine.
- A start or hook waits for a healthy instance of each app that it `needs`, for up to that app's deadline. A fixed `port` passes from one app to the next once the first has stopped.
- `site revert` has the release that ran before, also after several deploys in one contact. It is refused if it would stop what serves and start nothing.
- After `site override`, hooks run as usual if every keeper returns with its disk before the ground answers.
- Kubernetes: a rollout whose machine is lost goes on with the same release, and repeats no hook. An outage of the API after the apply fails no release. A machine that was cut off or frozen undoes no newer work.
- Kubernetes: a revert restores a workload's replicas, a Namespace's labels and a handed-over object's dropped fields. If it is not ready after a third of the deadline, it prunes what the failed release added. A StatefulSet's stuck pods are deleted one at a time.
- Kubernetes: a removal's hooks get their images. Custom kinds under `k8s.io`, as the Gateway API's, go before their operator. Claims that a custom object owns stay until a purge, whose status names those that may be left. A hook gives an earlier rollout's of the same name a third of the deadline to end.
- A replica on 1.0 refuses the tokens and sessions that a restore has suspended, and `replicas vouch` is not given to an emptied one. The only admin who can resume the others cannot be revoked.
- A new contact plan ends no silent site's alert. An export has the releases that the cluster reports lost.
- An upgrade's trial restarts no replica during an election while another is down. An upgrade that is replaced in its trial is `superseded`. A raised cluster's agents do not go back to 1.0 after a restore of the ground.
- A restart, `replicas`, `backup`, `export`, and a save or any sign-in in the console outlast a hiccup of a few seconds.
- A late copy of a deploy no longer ends the pause of the purge before it. Emptied controllers whose package is 1.0 overlook no hold.
- A ground that is restored under a clock earlier than a vouching that its backup lacks was ignored by the sites. The first report now raises `ground-restored`, and `fleet apply --move-ground` ends it. A ground that moves with its disks records its new addresses.
- After a restore, the quota counts releases that the ground has lost, and an export has those that the cluster may have deleted. An export also carries unanswered requests.
- A hook that fails in a cancellation or rollback no longer bars the cluster's good release. A cluster's new epoch no longer makes outcomes `unknown` if its keepers remember them.
- An app's data disk keeps its age and replica if the machine is installed afresh, where its file system has extended attributes.
- Under a failure that `onFailure: hold` has left, the app keeps its old port, and an instance that a `restart` had not reached comes back after a crash.
- A retirement waits out `stop.grace`, and the machine stops being a keeper at once.
- A retried `deploy --request-id` of an image gets its first answer although the cluster has since reported.
- Kubernetes: what a revert could not make again is pruned only once the generation is `running`. A rollback spares an object that was handed over under 1.0, and `restart` makes a bare Pod anew. Undoing a failed release deletes no claim, and a rollback of a held install gives back what was handed over. A deploy reaches a StatefulSet of one replica whose pod is unready, by deleting that pod.
- After a restore, a cluster keeps a purge paused although the backup lacks the pause, withdraws a staged removal that the backup lacks, and runs a required generation that it lacks first. A rollout whose release no disk has fails.
- A generation that waits for its `needs`, a later time, its wave or a resume no longer keeps the release before it from being sent (once the ground's level is raised). An export has every intent that the links would send.
- A rollback returns to a release that ran with other secrets than the failed ones, and passes over a generation that its `needs` kept from running. A cluster that is added under a retired one's name does not inherit its releases.
- An app that becomes stateful again keeps the data that it runs on. A stateful replica with no other machine takes that of one that `replicas` has stopped, whose data is set aside.
- A revert gets past a machine on which the good release fails, and a rollout keeps its old fixed port until it has ended. A release that brings machines down after its proof stops spreading.
- A drained instance stays until its replacement is proven. A retired machine's stateful replica is replaced during a hold or a long hook.
- A container's hook that fails at once is no longer, on rare occasions, taken for a success. A running hook's `$LODESTAR_SERVICES` is kept current.
- `wait` and `requests --wait` end when their cluster is retired.
- A relay whose disk goes back to the middle of a trial keeps an upgrade that it had proved.
- A cluster behind relays asks the ground when its clock disagrees with theirs, and stops using one that is far out.
- A leader that its gateway does not call for a minute of open contact gives the other replicas a turn. Deploys that are piled up use a contact as soon as `contacts apply` adds it.
- Kubernetes: a failed install, a revert or a rollback restores an object that was handed over, from a copy in the Secret `lodestar.APP.before.UID`. A workload that is made again keeps an autoscaler's replicas. Pruning a StatefulSet leaves its claims, even with `whenDeleted: Delete`, until a purge.
- The ground no longer deletes a saved release. After an hour of uptime it collected most new releases ten minutes after their deploy.
- A failed read is no longer taken for damage. A node keeps its state, and releases and fetched files return once the disk reads again.
- A backup that lacks a release replaces no file. `backup` counts releases as it runs, and tries another replica when one fails.
- A restored replica is no longer overwritten by replicas that `init` has just made. Two replicas that have never run cannot be vouched for while the third is away.
- No generation number is used twice after several vouchings.
- A leader that cannot store releases, does not hear a link, or reaches fewer machines gives way, and `alerts` names it.
- Replicas on slow disks elect a leader, catch up, and begin a new epoch. An upload to a replica whose disk hangs goes to another.
- A replica retries the releases that it lacks at least once a minute.
- A patch whose temporary files do not fit a controller's disk is replaced by whole chunks. A panic in a patch fails only that patch.
- When a neighbour does not hear the leader, or its gateway cannot be dialled for a minute, each replica gets a turn at leading.
- A release with a path of 4,000 bytes installs. An agent whose disk has no inodes leaves the running instance alone, and keeps a few spare for a rollback.
- An agent no longer ends an instance, or forgets whose its data is, because a read failed; it does not start until the read works.
- Carried releases are kept while the controllers have no group, and a controller deletes nothing until its log has caught up. A rollback of a purged app is refused if its release has gone.
- A ground replica that is started on another fleet's data moves it into `data/of-another-fleet` and catches up, if both its peers run.
- A rollout no longer waits for ever for an acknowledgement after a change of leader.
- A damaged instance record no longer makes an agent refuse its own data.
- A staged `remove --purge` deletes nothing once a newer generation is saved before its time; a staged plain removal is withdrawn too, except by a deploy or rollback staged for after it. The command names what it withdraws.
- `rollback` and `queue cancel` return to what was in effect before the latest deploy, passing over what failed, was waived, was taken back or was superseded before its time. A second rollback no longer undoes the first. Until the ground's level is raised, one that the old rule would get wrong is refused (exit 3), with the command to use.
- `queue cancel` removes an app only where the deploy is known to be a first install.
- `rollback --to last-good` after a removal sends the last release that was reported running.
- A pause or resumption takes effect after a restore, behind a staged rollback, and on carried media. With targets and no `--generation`, `rollout pause`, `rollout resume` and `queue promote` act on the generation that those clusters wait for.
- A wave never opens on a cluster that has been given a newer generation, nor by itself once a canary was rolled back, cancelled or removed, whatever `--tolerate` says. So waved deploys that follow each other faster than a canary reports reach later waves only when they pause.
- Forecasts allow for a hold, an open hook, a required generation, a needed app and carried media, and name it (`waits`).
- An export holds back only its own releases: intents, urgent releases (if a contact comes during the journey, even one added later), other apps and later deploys cross the links. The file has every release that the cluster may have deleted. A failed download is called off.
- A request id that is reused with another secret is refused. A dry run counts what each cluster lacks, and fails like the deploy on a named release that the ground lacks. A ground replica that is behind, or alone in being short of disk, no longer refuses a deploy that fits (it answers 503 for the disk, and the client asks another).
- A rollback no longer meets `needs` for the generation that it undid.
- A watch is no longer cut when one update takes over five seconds. `explain` answers for an app that a restored ground has lost.
- A recall outlives a change of the ground's leader. `wait` gives a report's true age when it times out.
- A cluster that loses every disk after `rollback --to last-good` gets that release back, once the ground's level is raised.
- A stateful replica never starts on another replica's data or on its own stale data, and a retired machine's replica stops before it moves. Data left on a replica's new machine goes to `data/apps/aside/APP` until a purge.
- A rollout waits for the absent machine that has its runtime, and no longer fails on one that lacks it.
- Draining or retiring a machine no longer takes its agent back from an upgrade of Lodestar.
- After `onFailure: hold`, status names the release that runs.
- `running` and `removed` name, in their reason, the machines out of reach that may still have an earlier instance or purged data.
- `site revert` undoes one generation, also when that changed only `replicas`, or is a failure that `onFailure: hold` has left.
- `--abandon` gets past a required generation that has begun and stalled for 15 minutes.
- A release whose instances keep exiting after `minHealthy` fails. One that seems to bring machines down is tried on no more than two, or `maxUnavailable`.
- Retiring a machine stops its hook, and gives up an instance there that cannot be killed.
- Old instances that crash are restarted during a long `minHealthy`.
- `site override` goes to the controllers that know more, waits for the ground if no keeper with a disk is in reach, and runs no hook until the ground has answered.
- Holds, drains and retirements come back from the ground after every keeper's disk was lost.
- An agent with an old disk no longer tries an older upgrade of Lodestar.
- A `fetch` that waited for a machine is no longer told that it has no data.
- After a restore, `status` lists apps that the ground has lost, with 0 as the desired generation, and `remove` takes them (once the ground's level is raised).
- An intent that was imported while the controllers had no leader is no longer dropped.
- A leader's death no longer leaves a displaced generation's outcome `unknown`.
- An instance whose agent has just returned is not replaced beyond `maxUnavailable`.
- A cluster no longer begins a new epoch after every receipt once a frozen leader has thawed.
- The reason of `running` names the machines that a rollout left behind also after a change of leader or a lost log.
- After the controllers lose their log, a wave that a newer generation has superseded stays shut, and a canary that is rolled back still tells the later waves.
- After every keeper's disk was lost, another machine's old copy no longer lifts a hold, drain or retirement.
- Kubernetes: a Secret, ConfigMap, ServiceAccount or claim is not deleted while any pod or workload uses it.
- Kubernetes: an object that was handed over outlives a failed install, a revert and a rollback, keeps another app's fields, and is not replaced in the generation of the handover.
- Kubernetes: a Job or a Pod in mid-run is left to finish when its app moves; a hook that has not begun moves with it.
- Kubernetes: pruning and removal find objects whose API version was retired, and take a proxy's 404 for an outage.
- Kubernetes: any machine with a kubeconfig carries out a removal or a change of runtime.
- An app's long or oddly encoded error, such as a huge health answer or a Latin-1 file name, no longer crashes or mutes its agent.
- A purge leaves whole what is mounted inside an app's data, and `status` names it until it is unmounted. A data directory that is itself a mount is emptied.
- A root agent follows no link in an app's folders when it deletes them or changes their owner.
- After a container with `user: root`, the next release or the serving instance gets all the data back. An image's volumes change hands with the data.
- A hook of a new user shares the data with the instance that still serves (Linux 5.12, on ext4, XFS and the like).
- A release is closed to other apps while it is installed, and so are those that 1.0 laid out.
- A release's files are checked again after the old instance has stopped.
- Once its agents are upgraded, a generation is no longer failed for exits from before its hook, and a hung instance is restarted even if its agent has restarted. `status` says how a proven instance fails its check.
- One flipped bit no longer makes an agent take its data for a copy.
- A node whose log is not read, or is closed, carries on. It drops lines past 1 MiB, and says how many.
- A node gives up an upgraded program that fails at ten starts in a row, or hangs for 10 minutes three times, each within a day of running, and a relay's trial includes a second start.
- A zip that was cut short after a jar or wheel inside it is refused.
- A `readOnly` volume covers the disks mounted below it, and only root's links lead to a volume or device.
- A scheduled job's first run is made up for after a power cut, like any other.
- A padded or oversized notice, from an import or a relay, no longer stops replicas, and a node that has stored one starts again. A notice may have 15 MiB, and an import 100,000 notices.
- A byte that is not UTF-8 in a file's name or an app's output no longer mutes a machine or a cluster.
- Refused imports leave nothing in a replica's memory and hold up no other request.
- A cluster that is away, or behind a dead link, no longer fills a relay: such clusters keep custody of half of it between them. A relay frees what it holds for a cluster that is retired or that the plan has moved elsewhere.
- Intents for dead clusters, and a long plan, are no longer repeated at every contact.
- Releases now cross metered links whose windows are smaller than a piece or shorter than their delay, lossy one-way links, and routes that end on a frequent link days ahead. A wiped relay is refilled although another branch has a copy.
- If a cluster speaks but gains no piece for a day, every route that leads there takes one copy, metered ones too.
- A new cluster gets its first release even if that overtakes the plan, and a cluster behind a gateway keeps its plan when its leader dies.
- A site can be moved to a relay that was added while it was away, with no carried media. It needs a relay whose `keys` this version's `init` wrote, a site that runs this version, and no gateway between them. `contacts apply` warns of a site at level 1.
- A piece that was lost while a clock ran ahead is sent again at once.
- A site that is installed after a relay was retired does not take that relay's introduction.
- A restored ground's charter lowers no site's level.
- A one-way contact that never ends adapts to heavy loss, and a link with a dead way back forgets a storm that has passed.
- A relay that restarts while clusters are away goes on serving the others.
- `audit`, `contacts`, `queue` and `export` keep to the caller's apps and clusters, and a machine's keys cannot fetch its cluster's reports.
- Malformed requests, many secrets and crafted archives no longer cost the ground seconds or gigabytes.
- `-o json` escapes the control characters that text output does.
- `export` tries another replica when one fails, and `deploy` when one loses its release.
- A container's exit no longer syncs the machine's whole disk, a wait that could outlast SIGKILL.
- An app is no longer given a port that one of the agent's own forks still holds.
- A hook that starts beside an app's first instance no longer hands the new data directory to root.
- The first start of a stateful container whose image has volumes no longer waits for a sync of the whole disk.
- On a busy cluster, agents keep their places in line for a large release. A frozen member is passed over after 3 s, not 0.5 s.
- Kubernetes: a purge leaves the volume of a claim that stays.
- After `sudo lodestar restore`, the replica starts as its own user.
- Firefox accepts the ground's certificate.
- A node that listens on its computer's own name can be reached on Debian. A slow name lookup no longer keeps replicas apart.
- A hook could run twice, an older generation could start after a newer one, and an app could wait for good, after lost disks or a power cut.
- `remove --purge` could be skipped, done twice, or shown as done when data was left. One that fails is now `failed`, names the cause, and blocks no later deploy.
- A machine that slept through a removal restarted the app while the controllers were down.
- A deploy that a waiting rollback had undone could still run.
- A second computer with a machine's keys ran its instances again. It is now kept out and named.
- A copy of a cluster's controllers, or controllers founded twice, muted the cluster.
- An agent with hundreds of large specs crashed when greeted.
- Replicas that were lost while a hook ran were not replaced.
- No request can stop a replica, and a ledger that 1.0 poisoned opens.
- A held or slow cluster stays within its quota. A rollback passes over a release that failed with the same spec under any number or on another cluster. A retired cluster holds up no wave.
- After two ground disks are lost, the ground learns from reports which numbers it has used.
- A waiting replica with an old or empty disk takes no token that a peer knows to be revoked. Nodes never again trust a replaced key or a retired site.
- Single sign-on works over HTTP/2 for a slow person, refuses withdrawn keys, and revives no session after `sso disable`.
- Stalled uploads are dropped after two minutes. Old pages of history and audit are reached by a seek.
- A wiped relay could take an older upgrade, try a failed one again, or never upgrade.
- `lab sim` could take many gigabytes, and not end, in checking a burst of submissions.
- `status`, `explain` and `wait` no longer call a dead app running; they give the cause, a stalled upgrade's old instances, and a cluster's own problems.
- `explain` names a silent relay, and promises no time through it.
- A restart is answered only once its instances are healthy, or with why not.
- A pause is shown as on its way until confirmed, and later if it came too late.
- Rolling back a failed canary cancels a later wave's first install (once the ground's level is raised).
- `queue` and the console name every cluster that shares an uplink's bytes. Forecast, history and audit tell a purge from a removal.
- One address with a foreign certificate, or another server behind it, no longer fails commands. The client accepts TLS 1.2.
- Console: pasted secrets keep their lines; actions follow the cluster on screen; returning to a failed generation warns; an outcome outlives its dialog; a hung save ends; a reload waits out a 503; alerts outlast a frozen replica; refusals name the console's own controls; long names are whole.
- A program under a wrapper script gets its grace period. No process outlives its instance, hook or health check.
- A hook that ends while its agent restarts has its real outcome. A damaged record of an instance no longer stops the agent or blocks the app.
- `>/dev/stderr` no longer empties the log. Logs are bounded on any file system, and a full disk costs only the output that it could not take.
- A kill at a memory limit is named, and so is a `noexec` mount, whose machine is passed over.
- `PORT` avoids the machine's ephemeral range. `TMPDIR` leaves room for sockets. Variables with dots survive a memory limit. The agent's umask reaches no app.
- Containers get any stop signal, run 32-bit programs, and see their own limits on version 2 control groups.
- A purge passes read-only directories. A renamed machine is listed by its new name. A full machine gives up its spare releases.
- Sparse files stay sparse. Directories packed as 0644 can be entered. A sound archive is not called damaged.
- A revert passes a grown claim, an immutable ConfigMap, a stored version of a definition and the failed release's own webhook. `status` says when a revert is blocked, for any runtime.
- A purge no longer deletes others' custom objects, and a revert no longer deletes an object that was handed to the failed release.
- A key dropped from `stringData` goes. A handed-over or renamed Service can change or keep its ports. A webhook that is down delays a rollout and does not fail it at once. Apps that share a Namespace keep each other's labels. A container may repeat a variable.
- `docker.io/library/web:1` finds the shipped `web:1`. Layouts with signatures, attestations, SBOMs, several variants or partly saved platforms run, as do zstd layers that begin with a skippable frame.
- A full scratch disk is an error.
- The same change to several apps runs as soon as different changes do.
- A deploy that followed a repeat of an old release could wait for a report, its base having been deleted.
- A link that is dead for the same stretch of every window now delivers releases and intents.
- A cluster that hears but is not heard goes on getting its releases, though they add up to more than its relay holds.
- A copy of the ground or of a cluster's controllers that was booted and switched off no longer mutes the real one.
- A site that is added while its window is open is served at once.
- A relay checks a priority's share when it takes custody of a piece that it has cached.
- One controller's full disk no longer pauses the link to its cluster.
- The ground no longer takes a patch for delivered by a contact that was over before the patch was wanted there.
- Releases cross paths with an MTU as small as 1,280 bytes, links that are dead most of the time, and ION 4.1.3.
- Several wrong clocks at once are corrected, and a suspended node keeps its right clock.
- A load balancer's probes no longer end a gateway's session.
- An HDTN plan in Unix times is no longer taken for offsets of sixty years.
- A release that failed its trial during the crew's `site hold` stayed in a good replica's place until the hold was lifted. Its generation now fails as usual, and `onFailure` applies.
- A stuck rollout has no ETA. `status` and `explain` showed a time in the past for it.
- `queue cancel APP` without `--cluster` passes over clusters where a rollback or removal waits. It was refused for all. This needs the ground at level 2.
- A crew's hold no longer keeps a completed rollout open, which made lost replicas return with the previous release.
- Media exported while a ground clock was ahead no longer hold up delivery, once the ground's level is raised.
- Status returns after a vouch, even if a copy of the cluster's controllers had spoken.
- Controllers that reach no machine no longer act on the ground's declaration.
- A start that had to wait now checks the release's files again.
- A rollout ignored `maxUnavailable` while agents restarted, and could stop an app's last good instance.
- A node that ran out of file descriptors or memory while it read a release's manifest took it for damaged, and could free its chunks.
- A fault in a patch coder could stop each ground replica in turn. The release now goes as whole chunks.
- A tab inside an unquoted YAML value was dropped, folded text at a file's end gained a line, and values such as `!important` were read as empty. Many aliases or nested lists could take all of the ground's memory.
- `#metered` followed by a tab was taken for a comment.
- A directory whose name is not UTF-8 stopped an app's data from passing to a new user, and a Kubernetes release from being read.
- `clusters` and the console counted a retired machine as up.
- A token made with `--expires` of under a second never expired.
- Errors could pass control characters to the terminal.
- A power cut just after `init` or `login` could take back a file of keys.
- A link that is dead for good stalled delivery when the only other route was metered.
- A relay could stay full for good of a patch that was recalled in mid-transfer, or of claims that another relay forged. Its cache of small patches grew without bound.
- A cluster that heard but was not heard could be sent patches from a release that it had deleted.
- Of two changes of the fleet made at once, the second is drafted again, not refused.
- A deploy could stay undelivered after the ground had lost two disks unnoticed.
- An agent that woke from a freeze could go back to the installed program on an old order.
- A relay that dropped the ground's word of a new epoch, or kept a report signed with a replaced key, could keep a cluster's status from being shown for good.
- An exit on a full disk, after the agent had restarted, was put down to a killed shim, and a hook's success was unknown. The shim now leaves the outcome's gist in a symbolic link, which needs no block. Room set aside for the file would not do on a disk that copies on write (`TestTheNextAgentLearnsHowACommandEndedOnAFullDisk`).
- A site that lost its disks on probation was not sent its fallback. The cancellation's `Keep` was suspected, but any inherited fallback did it: no step names one, and a blank report ahead of the epoch request made the ground forget its holding. Nothing is now forgotten on a report that is behind what was shown (`TestAClusterThatLosesItsDisksOnProbationIsSentItsFallback`).
- Below level 4, a chart's own variable won over the app's setting or secret, with a warning. That deploy is now refused. A release for two processors is still only warned of: it is right on a cluster of one kind, and the ground cannot see Kubernetes' nodes. On another kind the pod fails to start (`TestAChartIsAdaptedOnlyWhereThatChangesItAndTheSiteCannotGoBack`).
- The third of three controllers crashed if it led when the ground answered an override with a later roster. It looked up a partner, which only a site of two has (saved seed 91101152).
- The simulator crashed when its operator on call mended a model on two clusters, since it had one version to spare (saved seed 91101725).
- Seed 580034: a hold that was placed after an override, reported, and lifted came back with the ground's answer, since the site had begun a new epoch between and took its own report for another's. The date of the lift now decides (`TestTheGroundsAnswerBringsBackNoHoldThatWasPlacedAndLiftedSinceTheOverride`).
- A crew's command that was repeated for want of an answer was audited twice, and could undo what someone had done meanwhile. It now has an id, which becomes its action's, and the keepers remember those (`TestACommandThatIsRepeatedAfterOthersAndAnElectionActsOnce`). The command of 3.1 sends none, and is as before.
- What an archive from the console or API had beside its release was only in the replica's memory. After a restart, a link that led out was only warned of, and file capabilities were lost unsaid. It is on the disk now (`TestWhatAnArchiveHadOutlivesARestart`).
- The lab's checker excused an injected crash during a wait only on machine 0, since it read the machine from the stop, which names none (saved seed 61001520).
- Code that was reverted kept Files of its commit that the next commit had replaced before their verdict, and stayed down if those were bad. It now gets the last that passed (saved seed 60100021).
- An exit while the agent was restarting counted as no relapse, so a release that kept exiting could pass its probation and open a wave, as in 3.1. A fault run found it (P128). The first fix covered only apps with a probation, since the runtime told the next agent of no other exit, and its test had lost the one case that showed this. The runtime now tells of every exit that nobody asked for, and what the earlier agent stored of the instance's health decides whether that exit, or a first check that fails, is a relapse, and how long it had lasted (`TestARelapseCountsThoughItsAgentWasRestarting`, `TestOneRelapseIsNotCountedByTwoAgents`). An instance that ends in a power cut still does not count: that is the machine's fault.
- A drain during a rollout to all machines had the rest replaced two at a time, as in 3.1. The drained machine had no seat, and its instance counted as available, though it makes up for no other machine's (`TestADrainDuringARolloutToAllKeepsMaxUnavailable`).
- A second request for a logbook's detail replaced one that still waited for a contact. Each now repeats the 30 before it.
- A login's token went to any address under the same certificate authority, even an organisation's. Only a fleet's own now stands for the address.
- A session could change sign-on's claim, and so end every session with no way back in. That now takes a token.
- `--release` took an image to a cluster that none of its builds fits, with a warning. A container is never emulated, so it is refused.
- On a disk that ignores letter case, `outbox get` wrote `case` over `Case` and reported both. Names are now fitted to macOS and Windows, and on any system a download replaces nothing.
- A rollback that a cluster had passed over, for a `--to last-good` that kept the release, still counted as having taken that release back. The next rollback then skipped what had run (saved seed 62500043). While the cluster has reported neither, the first rollback still counts: the operator has said that the release is bad, and nothing says that it stayed.
- After a restore, `generation-lost` advised removing the app `lodestar`, which takes a site back to its package (`TestALostUpgradeIsNotAdvisedToBeRemoved`), and `fleet apply` asked for a ticket for a site that had one (`TestARestoredGroundAsksForNoTicketThatASiteMayHave`).
- With four parts of a replica's copy under way, one that the LAN dropped for its size left a gap, and the copy was installed. Parts are now numbered.
- Notices that waited for the signing worker were left unsigned if a charter took back a batch that had all been replaced. Taking one back now sets the alarm.
- A site that missed a raise of its `keyVersion`, and then had its derived key revoked, was stranded if the only computer with a ticket was a standby. Its voters had granted themselves with the earlier version, so the ground passed over their plea and showed nothing to approve. A plea now also has a grant by each later version that the node holds (saved seed 73401084). A standby still hears of no key until it votes.
- A site that was put back from an image repeated an old purge below its floor, and that stayed `rolling-out` until the staged floor began. Its machine had caught up with a later purge, whose number was taken for a newer generation's instance (saved seed 73401479).
- The checker took Files that were deployed alone to be for the code of a rollback that was staged for weeks later. The ground gives them to the code that runs meanwhile, which the checker now expects, and the manual says (saved seed 73400921).
