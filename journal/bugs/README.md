# Bugs

One file for each: how it showed, its cause, its fix, its cost and its test. Those that are still open are in [the known issues](../../README.md#known-issues). Commit 7496711 is release 1.0.

## The ground's ledger: rollbacks, cancellations and waves
- [Going back ended on the wrong release in the last of the short histories](last-wrong-short-histories.md)
- [Old code met a need for newer code, and one site's refusal left a group behind on all](bounds-forget-old-code-and-a-group.md)
- [A hotfix passed an earlier urgent deploy, so the old code ran on](hotfix-passes-an-urgent-deploy.md)
- [`queue cancel` ran a finished job again](cancel-runs-an-old-job.md)
- [A cancellation began in a freeze, on an earlier deploy's leave](cancellation-borrows-a-spent-leave.md)
- [A wave never opened, a group was left behind, and `apply` ended at 10,000 sites](bounds-drop-a-wave-and-a-group.md)
- [An urgent rollback waited behind the intents of a wide bulk deploy](urgent-behind-bulk-intents.md)
- [A carrier passed its budget after a site was retired](carrier-passes-its-budget.md)
- [With own artifacts, a hotfix timed out and a dry run took minutes](own-artifacts-are-square.md)
- [Old code met a need on every cluster but the first](first-cluster-speaks-for-all.md)
- [One cluster ran another's own artifact](one-cluster-runs-anothers-artifact.md)
- [`queue cancel` started the old release on migrated data](cancel-undoes-a-held-failure.md)
- [`queue cancel` also undid the generation before, if that had failed on another cluster](cancel-undoes-what-failed-elsewhere.md)
- [A cancellation's failed hook made a later rollback skip a good release](failed-hook-bars-the-good-release.md)
- [A rollback or a cancellation went back to the wrong thing](going-back-to-the-wrong-thing.md)
- [A need that was met wrongly, or could never be](needs-met-wrongly-or-never.md)
- [An app stayed down behind a failed migration, or started past it](failed-migration-keeps-its-app-down.md)
- [The ground could not tell whether a replaced generation had passed its probation](replaced-on-probation.md)
- [A new cluster inherited the past of a retired one with its name](new-cluster-inherits-a-retired-one.md)
- [One request had two answers](one-request-two-answers.md)
- [A pause or a resumption that had no effect](pause-without-effect.md)
- [`--release running` went back to an older release](release-running-starts-old-code.md)
- [A rollback chose a generation that `needs` had kept from running](rollback-to-what-never-could-run.md)
- [A saved release was collected](saved-release-collected.md)
- [A first install made the ground delete another app's running release](first-install-deletes-a-running-release.md)
- [A staged purge that was superseded still deleted](superseded-purge-deletes.md)
- [A wave opened for a release that had been taken back](wave-opens-after-a-rollback.md)
- [A rollback passed over a healthy release after a mistyped secret](wrong-secret-bars-its-release.md)
- [`apply` dropped a file's wave that picked none of its targets](apply-took-waves-outside-the-targets.md)
- [A commit for one later site took a release past its canary](commit-for-one-site-passed-the-canary.md)
- [After a rollback by hand and its commit, the rest of the group never ran](committed-rollback-stranded-its-group.md)
- [`apply --hotfix --break-freeze` ran the commit's migration in the freeze](hotfix-freed-its-commits-migration.md)
- [A commit for the canary alone left the later waves on the old release for good](later-waves-stranded-by-a-commit.md)
- [The console dropped a file's canary, and kept another file's archive](console-drops-a-files-canary.md)
- [The console's Roll back installed a removed app](console-rollback-installs-a-removed-app.md)
- [A generation that was staged before the newest was not shown, and could not be paused in the console](earlier-staged-generation-is-not-shown.md)
- [A cluster dropped the next staged deploy for later ones](staged-deploy-displaced.md)
- [A cancellation ended the probation of a release with `onFailure: hold`](cancellation-ended-a-probation.md)
- [A cancellation started the deploy before it outside its window](cancellation-opened-a-window.md)
- [A fix of a promoted release took the canary back to older code](fix-of-a-promoted-release.md)
- [`--release running` undid a rollback that was sent at the same moment](running-release-undid-a-rollback.md)
- [`rollback --change` skipped an app that had returned to its last good release](undo-skipped-an-app.md)
- [An app whose move was undone and applied again ran on both sites](undone-prune-lost-its-claim.md)
- [Corrupt Files passed, and opened the next wave](files-pass-untried.md)
- [A fix of one large program replaced newer code than it was built on](fix-of-a-large-program.md)
- [A rollback after an undo brought the undone Files back](rollback-after-an-undo-gets-the-undone-files.md)
- [A commit that dropped a silent canary left the later waves waiting for it](dropped-canary-stranded-its-waves.md)
- [Undoing a canary's setting took later sites back to older code](undo-of-a-setting-took-the-release-back.md)
- [A cancellation waited for its group on a cluster of 3.0](cancellation-waits-on-a-cluster-of-three.md)
- [Code that had been rolled back alone kept Files that were cancelled](rolled-back-code-keeps-cancelled-files.md)
- [A cancellation let a failure go back past a held migration](cancellation-lost-an-inherited-hold.md)
- [Undoing a mend left code on the Files from before its commit](undo-of-a-mend-gives-code-older-files.md)
- [A site that was added again got what had been called off](a-site-that-returned-got-what-was-called-off.md)
- [Reading the progress of a hotfix deadlocked](the-progress-of-a-hotfix-deadlocked.md)
- [A replaced wave was called staged and paused](replaced-wave-is-not-called-staged-and-paused.md)
- [Undoing the mend of failed Files left their code on older ones](undone-mend-leaves-code-on-older-files.md)
- [An undo or a cancellation removed an app whose removal was only waiting](going-back-removes-an-app-whose-removal-waited.md)
- [An undo gave a user one of two Files before the other](undo-parts-two-files.md)
- [The migration of an undone commit ran](undone-commit-runs-its-migration.md)
- [A deploy with --cluster or -l skipped the file's canary](deploy-drops-the-files-waves.md)
- [A wave behind a frozen canary was said to have perhaps opened](wave-behind-a-frozen-canary.md)
- [`wait --change` fails for a mend that has succeeded](wait-fails-for-a-mend-that-succeeded.md)
- [A mend stays halted behind two canaries](mend-stays-halted-behind-two-canaries.md)
- [A cancellation goes back past a wave that opened without the ground](cancel-goes-back-past-an-opened-wave.md)
- [An undo took code further back than its Files](undo-leaves-files-ahead-of-their-code.md)
- [The console claimed a revert, gave no cause of a doubt, dropped an image's notes, and sent its hotfix whole](console-differs-from-the-command.md)
- [An undo on probation started code on the Files from before it](undo-on-probation-gives-older-files.md)
- [An undo removed what it had installed under a user that was on hold](undo-removes-under-a-held-user.md)
- [An undo waited for a migration that was never sent](undo-waits-for-an-unsent-migration.md)
- [A fix of unknown base replaced newer code](fix-of-unknown-base.md)
- [A mend left its group on a later wave, so nothing reverted there](a-mend-leaves-its-group-on-a-later-wave.md)
- [`wait` failed a cancellation that was about to begin](a-cancellation-is-called-halted.md)
- [A migration that the next commit kept waited for an undone app](a-kept-migration-waits-for-an-undone-app.md)
- [A wave never opened after the ground had gone back to 3.0](a-standing-canary-was-forgotten-by-three.md)
- [An app waits for a staged upgrade on a site that is reinstalled from 3.0](an-app-waits-for-a-staged-upgrade-on-a-reinstalled-site.md)

## The ground's replicas and its API
- [An upload that was left behind used its request's response](body-outlives-its-response.md)
- [A busy member was taken for a frozen one](busy-member-taken-for-frozen.md)
- [A wide prune, its undo, `--release N` or `--hotfix` stopped every write](wide-commands-stop-the-ground.md)
- [A deploy that exited with 2 was saved all the same](refused-deploy-is-saved.md)
- [A fault of the ground was given as a refusal](fault-given-as-a-refusal.md)
- [Another fleet's data kept a replica out](foreign-data-stops-the-ground.md)
- [A hiccup of seconds reached the operator as a failure](hiccups-that-reached-the-operator.md)
- [An impaired leader led for ever](impaired-leader.md)
- [The only replica in reach had three seconds to answer](only-replica-has-three-seconds.md)
- [An oversized notice stopped every replica, at every start](oversized-notices.md)
- [Slow disks elected nobody](slow-disks-elect-nobody.md)
- [Small requests cost the ground much](small-requests-large-costs.md)
- [A deploy uploaded to one replica three times](uploads-to-one-replica.md)
- [A broken-off upload kept other deploys out](broken-uploads-kept-deploys-out.md)
- [A watch was cut on a slow line](watch-cut-on-a-slow-line.md)
- [Behind a balancer, `replicas` called a sound replica unreachable](balancer-makes-a-replica-unreachable.md)
- [A download failed with the replica that sent it](download-ends-with-its-replica.md)
- [Naming 400 clusters failed behind nginx](long-query-fails-behind-a-balancer.md)
- [Answers had nulls that the OpenAPI file did not allow](openapi-allows-no-null.md)
- [A pull gave up while its registry restarted behind a balancer](pull-gives-up-at-a-502.md)
- [A query with two values of one label kept only the last](query-drops-a-labels-value.md)
- [A repeated deploy failed once its label had gone](repeated-deploy-needs-its-label.md)
- [The Go client's `Watch` swallowed its callback's error](watch-swallows-its-callbacks-error.md)
- [A repeated deploy of an image was refused once no cluster had its label](repeated-deploy-without-its-label.md)
- [A repeated deploy was refused once a cluster had been relabelled](a-repeated-deploy-differs-after-a-relabelling.md)
- [A takeover under a wrong clock repeated a run, or skipped an hour of them](a-takeover-under-a-wrong-clock.md)

## Backups and restores
- [A deploy that a restored ground saved under a slow clock never ran](deploy-under-a-slow-clock-never-runs.md)
- [The `fleet apply` of a restore put a key in force that its site lacked](a-restore-applies-a-pending-key.md)
- [After a restore, revoking one group let all the others sign on](a-revocation-resumes-sign-on.md)
- [One wide deploy ended backups for good, and no lost replica could be replaced](wide-record-ends-backups.md)
- [A restored ground hid the apps that were newer than its backup](apps-that-a-restore-forgot.md)
- [A backup or a restore lost what it had](backup-and-restore-lose.md)
- [After a restore, the only working admin could be revoked](last-working-admin-revoked.md)
- [After a restore, a deploy waited for a generation that had been waived](lost-waiver-holds-up-a-deploy.md)
- [The safeguard against a drill kept a moved ground's old addresses](moved-ground-keeps-its-old-home.md)
- [A restored ground could send a raised cluster's agents back to 7496711](removal-after-a-lost-raise.md)
- [A backup from before a raise turned encryption off](restore-lowers-levels.md)
- [After a restore, the ground went by what a cluster held at the backup](restore-trusts-old-holdings.md)
- [A restore under an earlier clock was ignored, and could reuse numbers](restore-under-an-earlier-clock.md)
- [A restored ground acted as if what it had lost had never been sent](restored-ground-forgets-orders.md)
- [After a restore, a rollback passed a lost generation that no report had shown](rollback-past-an-unreported-loss.md)
- [A second restore blurred what the first had lost](second-restore-blurs-the-first.md)
- [A revoked token worked on two replicas after a vouching](vouch-beside-an-older-replica.md)
- [A failed update kept the mirror's disk full](a-failed-update-kept-the-mirrors-disk-full.md)
- [A following mirror lost a ground that had moved](a-following-mirror-lost-a-ground-that-moved.md)
- [A mirror trusted files that it had not read](a-mirror-trusted-files-that-it-had-not-read.md)
- [A partial backup took a plain name](a-partial-backup-took-a-plain-name.md)
- [Backups stopped at two million crates](backups-stopped-at-two-million-crates.md)
- [A break of a freeze, just after a restore, paused its generation](a-break-of-a-freeze-paused-its-generation.md)
- [A moved ground lost its fetched files](a-moved-ground-lost-its-fetched-files.md)
- [A new freeze erased those that a restore had lost](a-new-freeze-erased-those-that-a-restore-had-lost.md)
- [A replica started on half a restore](half-a-restore-is-served.md)
- [`machines retire` said that a replica starts empty when it was restored](retirement-calls-a-restored-replica-empty.md)
- [`backup-old` was posted as a warning](backup-old-is-a-warning.md)
- [A success in the backup opened a wave](a-backups-success-opened-a-wave.md)
- [A commit ended a pause that the ground had lost](a-commit-ended-a-lost-pause.md)
- [A drill on a freed computer steered the fleet](a-drill-on-a-freed-computer-steered-the-fleet.md)
- [A crate that a partial restore had left out counted as home](a-lost-crate-counted-as-home.md)
- [A lost staged deploy ran though its repetition was paused](a-lost-staged-deploy-outran-its-pause.md)
- [A new computer could not take the place that it was given](a-newcomer-could-not-take-its-place.md)
- [A prune went by the set that the backup knew](a-prune-went-by-the-backups-set.md)
- [A raise and a fleet waited for each other](a-raise-and-a-fleet-waited-for-each-other.md)
- [A ground that was once restored could undo no install](a-restored-ground-could-undo-no-install.md)
- [`apply` did not bring a release that a partial restore had left out](apply-brought-no-lost-release.md)
- [`apply` called the backup's release unchanged](apply-called-the-backups-release-unchanged.md)
- [Old code followed a migration that the ground had lost](old-code-followed-a-lost-migration.md)
- [A restore revived a withdrawn purge](a-restore-revived-a-withdrawn-purge.md)
- [A restored ground can accept a deploy that passes the quota](quota-after-a-restore.md)
- [A ground that moved stranded a site that was away](a-moved-ground-stranded-a-site.md)
- [A restore under a slow clock numbered a deploy too low](a-slow-clock-numbered-a-deploy-too-low.md)
- [A vouching resolved the alerts that were open](a-vouching-resolved-open-alerts.md)
- [A restore hid a relay's upgrade](a-restore-hid-a-relays-upgrade.md)
- [A backup's count of machines dropped one that was added since](a-backups-count-dropped-a-machine.md)
- [A shelved site missed a vouching](a-shelved-site-missed-a-vouching.md)
- [A backup's retirement gave up a later replica's data](a-backups-retirement-gave-up-later-data.md)
- [Half a restore that 3.0 had left was taken for a person's files](half-a-restore-of-3.0-is-kept.md)
- [After a restore, an old directory dropped the machines that were added since](an-old-directory-dropped-added-machines.md)
- [A restore lost the cause of a failure](a-restore-lost-the-cause-of-a-failure.md)
- [A cluster that lost its disks after a restore went back to the backup's generation](a-restored-ground-sent-an-older-generation.md)
- [An alert that began after the backup is never ended at its webhooks](an-alert-from-after-the-backup-never-ends.md)
- [After a partial restore no replica was ever ready, and `apply` brought no running release back](a-partial-restore-left-the-ground-unready.md)
- [A restored ground deleted files by a `keep` that had been raised](the-backups-keep-deleted-files.md)
- [A disk that returned with half a restore was called lost data](half-a-restore-is-called-lost-data.md)
- [A restored ground raised no alert for the files that it had lost](restored-ground-loses-files-silently.md)
- [`backup` counted outboxes' crates among its releases](backup-counts-crates-as-releases.md)
- [Below level 3, a vouch let a replica return to its older data](vouch-below-level-3-forgets-homes.md)
- [A restored ground deleted files by the `keep` of a generation that had not succeeded](keep-of-an-app-newer-than-the-backup.md)
- [No alert named the files that a restored ground had lost, if the site had had a power cut](lost-crates-go-untold-after-a-power-cut.md)

## Commands and the console
- [A retry of a saved deploy with own values was refused after a change of labels](retry-with-own-values-is-refused.md)
- [A second Compose project's `db` replaced the first's, and got its data](two-projects-one-database.md)
- [`convert` lost a database's volume, and joined or parted directories](convert-judges-each-mount-alone.md)
- [`apply` ignored a `required` that was added to a file](apply-ignores-required.md)
- [`apply` lost track of a file in a subdirectory, and passed over a link in silence](apply-one-file-or-a-link.md)
- [The console deployed, or offered to deploy, other code than was chosen](console-deploys-the-wrong-code.md)
- [`apply` passed over an app file whose name began like an own artifact's](apply-passes-over-a-like-named-file.md)
- [A retry with own values succeeded falsely, or was refused](retry-with-own-values.md)
- [`apply` saved part of a commit whose apps need each other's new generations](apply-saves-half-a-circle.md)
- [`apply` saved the other apps despite a mistake in one file](apply-saves-half-a-commit.md)
- [The console's deploy form sent a release that it did not show](console-hides-a-chosen-release.md)
- [The console deployed to other clusters than the file named](console-keeps-another-files-clusters.md)
- [A file was read as something that it does not say](file-read-as-another.md)
- [A command that gave up could hide the ground's reason](giving-up-hides-the-reason.md)
- [Mistakes that passed for success](mistakes-taken-for-success.md)
- [`..` in an app file led out of a link, not out of its directory](parent-of-a-linked-directory.md)
- [`apply --prune` removed an app whose file had moved into a chart, or become `.json`](prune-misses-a-moved-file.md)
- [`apply --prune` left an app whose removal was staged](prune-overlooks-a-staged-removal.md)
- [`apply --prune` removed an app that another directory had applied](prune-takes-another-sets-app.md)
- [A retried deploy of an image was taken for another request](retry-of-an-image-refused.md)
- [Three small wrong answers of `deploy` and `wait`](small-wrong-answers-of-deploy-and-wait.md)
- [`wait` never ended behind a failed canary](wait-behind-a-halted-wave.md)
- [A wait never ended once its cluster was retired](wait-for-a-retired-cluster.md)
- [`wait` exited 0 for a deploy that was taken back before it ran](wait-passes-a-deploy-that-was-taken-back.md)
- [A zip from Windows was deployed with garbled names](zip-names-in-a-code-page.md)
- [The commit that mended a required migration could never be applied](failed-required-migration-blocked-apply.md)
- [`apply --prune` asked again without end after a refusal](refused-prune-was-retried-for-ever.md)
- [`apply` did not send an image's build for a cluster's new processor](apply-missed-a-new-processor.md)
- [A large commit was saved in parts, and a large group did not revert together](large-commit-was-not-one-change.md)
- [Chosen modes were taken for a umask's, and a umask's for chosen ones](modes-taken-for-a-umask.md)
- [`apply --prune` removed an app that the running release of another needed](prune-removed-what-still-ran.md)
- [`apply --prune` removed apps that were not its to remove](prune-removed-what-was-not-gone.md)
- [`wait` succeeded for a purge that had deleted nothing](wait-for-an-unfinished-purge.md)
- [`wait` judged a generation by what became of later ones](wait-judged-by-later-generations.md)
- [`apply` called a generation unchanged that read its file in the old way](apply-kept-an-old-meaning.md)
- [An override of `resources: {gpu: 0}` was dropped](empty-override-was-dropped.md)
- [Code ran on another commit's Files](code-runs-on-another-commits-files.md)
- [A commit of Files and a user with a window was always refused](files-refused-for-their-users-window.md)
- [A front stayed on new code when its backend went back to before both](group-stays-when-the-next-commit-fails.md)
- [A pruned app that waited for its users went too soon, or never](waiting-prune-went-too-soon-or-never.md)
- [A commit that put back earlier code waited for ever](earlier-code-waits-for-files-that-are-there.md)
- [The console called several things by the wrong name](console-says-what-it-knows.md)
- [Required code ran on the Files of an earlier commit](required-code-lacks-its-files.md)
- [Code that was rolled back by two commits got the Files of the one between](rolled-back-code-gets-later-files.md)
- [An override started an older generation](override-starts-an-older-generation.md)
- [Any further generation of Files let old code start on the next commit's](further-files-forget-whose-the-good-ones-are.md)
- [Two groups that a commit had joined were reverted by half](joined-groups-revert-by-half.md)
- [A prune removed an app that was still needed, in three ways](prune-goes-under-a-user.md)
- [A later commit took its migration from required code that still waited](required-code-loses-its-migration.md)
- [After a commit put back only the code, its Files ran under it on one site and hung on another](reverted-code-and-its-commits-files.md)
- [Two warnings and the console's Queue said more than was so](warnings-that-knew-too-much.md)
- [A prune waited for ever on a generation that it had itself superseded](prune-waits-for-a-member-that-it-skips.md)
- [`wait` hung on an app whose migration had failed](wait-hangs-behind-a-failed-migration.md)
- [`remove --dry-run` left out what pruning could not delete](removal-dry-run-omits-the-unpruned.md)
- [Reverted code got the Files of its failed commit, or of a later one after lost disks](reverted-code-gets-resent-files.md)
- [`wait` never ended one step further behind a failure](wait-hangs-further-behind-a-failure.md)
- [A signature covered any mixture of its overrides' values](a-signature-covered-a-mixture-of-overrides.md)
- [Commits from under 3.0 can still mix code and Files](commits-from-three-mix-their-files.md)
- [A pipeline's `apply` failed if a replica restarted between an upload and the save](apply-failed-when-a-replica-forgot-an-upload.md)

## Status, alerts and forecasts
- [The logbook lost what waited in one process: a request for detail, extremes, a count and last words](logbook-loses-what-waits-in-memory.md)
- [An open `rollout-failed` alert hid the app's later troubles](failure-hides-later-alerts.md)
- [A job that had succeeded was recorded as superseded](finished-job-called-superseded.md)
- [A forecast ignored what the ground knew](forecast-ignores-known-waits.md)
- [A leader that woke from a freeze posted alerts that had ended](frozen-leader-posts-old-alerts.md)
- [A hedged deploy was answered without the dearest files](hedged-deploy-has-no-guess.md)
- [A scheduled job missed every run in silence](job-with-no-machine.md)
- [A failure's reason hid that the release had been healthy](lapse-past-the-deadline.md)
- [The next plan ended a silent cluster's alert](new-plan-ends-overdue.md)
- [A leader's death left a generation's outcome unknown](outcome-lost-with-a-leader.md)
- [History called an outcome unknown although no disk was lost](outcome-unknown-with-nothing-lost.md)
- [After a restart, a sound controller was called impaired](restart-called-a-controller-impaired.md)
- [`restart --wait` said "done" although an instance had not been restarted](restart-done-too-soon.md)
- [Status named a release that did not run, and a drain was done too soon](status-named-what-did-not-run.md)
- [Alertmanager ignored an alert's end if the ground's clock was ahead](alertmanager-ignores-an-end.md)
- [`builder-down` ended at each change of the ground's leader](builder-down-ends-with-a-leader.md)
- [A PagerDuty incident stayed open after a new routing key](incident-outlives-its-routing-key.md)
- [Samples that were too old for Prometheus held back all others](old-samples-hold-back-new-ones.md)
- [One refused alert stopped all of Alertmanager's reminders](refused-alert-stops-reminders.md)
- [A sound rollout of Files was called stuck](sound-files-are-called-stuck.md)
- [A fast clock displaced other sites' logbooks](a-fast-clock-displaced-other-logbooks.md)
- [`metrics-missing` ended at each restart](metrics-missing-outlasts-a-change-of-leader.md)
- [A replica that could not open its logbooks looked healthy](a-replica-without-logbooks-looked-healthy.md)
- [One fault in an alert's rule would stop every webhook](failed-look-stops-webhooks.md)
- [The logbook showed a drain or a retirement only as an outage](logbook-lacks-drains.md)
- [The logbook lacked the exit of an instance that served beside its successor](outgoing-exit-is-not-logged.md)
- [A logbook was called complete while events were still to come](a-logbook-was-complete-too-soon.md)
- [Status said that a wave was shut, which a lost promotion had opened](a-lost-promotion-was-not-shown.md)
- [A new webhook was given a shared alert's last news](a-new-webhook-got-a-shared-alerts-old-news.md)
- [An alert that its receiver kept refusing was dropped](a-refused-alert-was-dropped.md)
- [The news of a shared alert was lost with the leader](a-shared-alerts-news-died-with-the-leader.md)
- [An alert that came and went while Alertmanager was down called nobody](an-alert-in-alertmanagers-outage-called-nobody.md)
- [Reminders to Alertmanager ignored `Retry-After`](reminders-ignored-retry-after.md)
- [An outage under a reset clock raised no alert](outage-under-a-reset-clock.md)
- [A forecast called a patch's own parts earlier versions](parts-were-called-earlier-versions.md)

## Delivery and links
- [A plan's `#repeat-every` was misread, so contacts opened at the wrong times](marks-of-a-plan-are-misread.md)
- [A standby to another hub never rested, and a failed one lost its proxy](a-standby-saw-only-its-own-hub.md)
- [A link that returned to the plan carried nothing](link-that-returns-to-the-plan-stays-closed.md)
- [A piece that was lost with its leader waited up to an hour](piece-lost-with-its-leader.md)
- [A pass that was deleted from the end of a copy stayed in the plan](a-copy-forgot-its-span.md)
- [A jump of the clock deleted fetched files](a-jump-of-the-clock-deleted-fetched-files.md)
- [A receipt outlived the ground that gave it](a-receipt-outlived-the-ground-that-gave-it.md)
- [A passing fault made a cluster reject a release for good](rejected-for-good.md)
- [A retention of zero was read as the default](retention-of-zero.md)
- [A merge silently kept a deleted pass](a-merge-silently-kept-a-deleted-pass.md)
- [A return to an earlier release waited for a report](earlier-release-waits-for-a-report.md)
- [A release that waited on its cluster was taken for lost](waiting-release-taken-for-lost.md)
- [Whoever called a gateway's port was sent bundles](gateway-caller-takes-the-link.md)
- [A site could not hear a relay that was added while it was away](new-relay-is-not-heard.md)
- [A new leader sent nothing to a gateway that the last had proved](next-leader-has-no-proved-gateway.md)
- [Piled deploys missed a contact that was added](pile-misses-an-added-contact.md)
- [A recall was lost with its leader](recall-lost-with-its-leader.md)
- [A deploy after a reported removal can wait until the cluster is heard again](removed-release-is-taken-for-held.md)
- [Repeated notices filled thin links](repeated-notices-fill-links.md)
- [Usable paths that never delivered](routes-that-never-deliver.md)
- [A cluster that was away filled its relay](silent-cluster-fills-a-relay.md)
- [Intents for an absent cluster filled a relay's disk](intents-fill-a-relay.md)
- [A cluster built releases that were never deployed to it](path-through-undeployed-release.md)
- [The ground and the cluster counted the quota differently](quota-counted-apart.md)
- [The ground deleted releases that a removal still needed](removal-left-no-way-back.md)
- [A site was not sent the release that it runs](running-release-not-sent-again.md)
- [An urgent patch waited as one to be sent ahead](urgent-patch-kept-spare.md)
- [A cancellation started a release that the cluster had left](cancellation-changed-the-release.md)
- [A rollback in a freeze installed a release that had never run](rollback-installed-what-never-ran.md)
- [A repeated request that had changed nothing undid a newer plan](repeat-of-no-change-undoes-a-plan.md)
- [A second release took the budget of one that had begun](begun-release-was-stranded.md)
- [Two unsafe changes of bearers were saved](change-of-bearers-passed-its-checks.md)
- [A CSV plan was misread without a word](csv-plan-was-misread.md)
- [Routine work took the room that the other replicas held back](followers-reserve-was-taken.md)
- [Next week's plan made this week's paid link free](next-weeks-plan-unmetered-this-week.md)
- [A router's fallback passed a budget uncounted](router-sent-one-bearer-over-another.md)
- [A `links spend` did not let its release through](spend-was-not-all-for-its-release.md)
- [One fast clock ended a removed app's releases early](one-fast-clock-expired-releases.md)
- [A deploy that another overtook was refused as over the quota](overtaken-deploy-was-over-quota.md)
- [An absent site's release was sent down another's link](absent-sites-release-goes-to-another-caller.md)
- [Files took a paid bearer that they should have left](files-spent-a-paid-bearer.md)
- [A cluster still held a fifth release in two ways](quota-missed-two-more-copies.md)
- [A failed bearer came up through another's proxy](two-bearers-shared-one-proxy.md)
- [A piece that a gateway lost waited for an hour](a-piece-that-a-gateway-lost-waited-an-hour.md)
- [The packaged manual's links led nowhere](packaged-manuals-links.md)
- [Files that were sent again ran under the old code](resent-files-lose-their-code.md)
- [`explain` listed hops for a release that no replica had](explain-routed-a-lost-release.md)
- [An undo brought back a release that had been pruned](an-undo-brings-back-a-pruned-release.md)
- [A new plan made the ground forget a missed window](a-new-plan-forgot-a-missed-window.md)
- [After a planned change of a site's key, its notices are dropped until it hears of that](new-key-drops-notices-under-way.md)
- [A full relay was sent the same bytes again and again](full-relay-was-sent-the-same-bytes.md)
- [A build that had arrived crossed again at its deploy](arrived-build-crossed-again.md)
- [A half-sent upgrade began again after a fix](passed-upgrade-began-again.md)
- [An urgent rollback of 7 kB lost a window for want of a spare copy](small-urgent-patch-had-no-spare-copy.md)
- [A site was sent another's swift patch in place of its own](swift-patch-went-to-another-site.md)

## Carried media
- [A release that was lost at both ends failed every export](export-fails-for-a-lost-release.md)
- [An export held back more than its own bytes](export-holds-back-too-much.md)
- [An export left out a release that the cluster had lost](export-lacks-a-lost-release.md)
- [An export carried no one-off requests](export-lacks-requests.md)
- [An export tried one replica](export-tries-one-replica.md)
- [An import at a standby did nothing](import-at-a-standby.md)
- [`import` took media whose intents were signed with a replaced key](import-under-a-replaced-key.md)
- [Imports that were refused cost the ground, and foreign ones were called imported](imports.md)
- [Media that were imported while the controllers had no group never ran](media-dropped-with-no-group.md)
- [`import` of over 1 MB failed behind nginx](import-fails-behind-a-balancer.md)
- [An export went by a report from before the site's loss](an-export-went-by-a-report-from-before-a-loss.md)
- [An export with no leader had none of the waiting files](an-export-with-no-leader-had-no-files.md)
- [`export ground` left crates out, and did not say so](export-leaves-crates-out-silently.md)

## Releases and patches
- [An accepted release could not be installed or started](accepted-release-cannot-start.md)
- [An image past the limit was refused only on the machine](image-limit-is-checked-late.md)
- [Memory grows with a release's count of files](memory-for-each-file.md)
- [A coder's panic lost its type](panic-loses-its-type.md)
- [A patch could fill or end its node](patch-fails-its-node.md)

## Clocks
- [A ground with a slow clock never forwarded a sound site's samples](slow-ground-drops-sound-samples.md)
- [A change of leader started a scheduled job under a wrong clock](clock-jump-starts-a-run.md)
- [A cluster behind relays kept its wrong clock](cluster-keeps-a-wrong-clock.md)
- [A piece that was dated by a wrong clock was awaited until that date](pieces-dated-by-a-wrong-clock.md)
- [A leader's slow clock expired a fetched file as it came](slow-clock-expires-a-fetched-file.md)

## Keepers, and a cluster's lost disks
- [Code that was rolled back alone stayed down after its cluster had lost its disks](rolled-back-code-stays-down-after-a-loss.md)
- [A lost disk began a deploy outside its window](lost-disk-passes-a-window.md)
- [A site dropped a saved deploy, and status showed it on its way for ever](dropped-deploy-shown-on-its-way.md)
- [After one rebuilt record, each later outage made outcomes unknown](unused-answer-loses-outcomes.md)
- [One computer counted as two keepers](one-computer-counted-as-two-keepers.md)
- [Holds and retirements were forgotten with the last keeper's disk](controls-lost-with-every-keeper.md)
- [Lists that were cut to a length forgot what was still owed](bounds-forget-what-is-owed.md)
- [A frozen leader took its successor's report for a loss](frozen-leader-thinks-it-went-back.md)
- [A hook failed as unknown though the missing keepers were back](doubt-outlives-the-keepers-return.md)
- [A cluster began a new epoch after every receipt](epoch-after-every-receipt.md)
- [A failed read was taken for damage](error-taken-for-damage.md)
- [After a cluster lost its disks, an app stayed down behind a generation that could not begin](floor-covers-what-never-began.md)
- [A declaration that failed still left its floors](floors-of-a-failed-declaration.md)
- [A controller whose disk filled as it began an epoch held up the other two](full-leader-holds-up-a-new-epoch.md)
- [An order was never acknowledged](order-never-acknowledged.md)
- [The crew's override gave up more than it had to](override-gave-up-too-much.md)
- [A retirement could be repeated after every keeper was emptied](replayed-retirement.md)
- [A rollout whose release no disk had never ended](rollout-whose-release-is-lost.md)
- [The log stood in for a change of keepers](the-log-stood-in-for-a-change-of-keepers.md)
- [A standby lacked fallbacks and Files](a-standby-lacked-fallbacks-and-files.md)
- [A takeover forgot what the ground had heard](a-takeover-forgot-what-the-ground-had-heard.md)
- [`init` forgot how a retired site was laid out](init-forgot-how-a-retired-site-was-laid-out.md)
- [A probation lost its fallback with the cluster's disks](probation-loses-its-fallback-with-the-disks.md)
- [A site that was put back from images began a held deploy](site-put-back-outruns-its-hold.md)
- [After a cluster's full disks were cleared, a deploy waited for the next inventory](full-cluster-waits-for-an-inventory.md)
- [A second computer that was added later could not take over](added-standby-is-never-dialled.md)
- [After a loss of all disks, a generation that was only saved counts as begun](lost-disks-bar-what-was-only-saved.md)
- [Two old ground disks give a number twice](two-old-ground-disks-reuse-a-number.md)
- [A takeover skipped a scheduled run, and told nobody](takeover-skips-a-run-in-silence.md)
- [A site that is put back whole from images starts an older generation](site-put-back-starts-what-it-knew.md)
- [Two empty controllers went on beside keepers that were cut off](unreported-keepers-go-on-beside-new-ones.md)
- [A controller waited for a standby that could not have taken over](waits-for-a-standby-that-it-need-not.md)
- [A takeover brought back a lifted hold](takeover-brings-back-a-lifted-hold.md)
- [A scheduled run was skipped in silence after a loss of disks](a-run-was-skipped-in-silence-after-a-loss.md)
- [An old takeover was dated anew at each start](an-old-takeover-was-dated-at-each-start.md)

- [Files went on rolling out after their lost release had returned](files-roll-out-for-good-after-a-loss.md)
- [The ground let go of the last good release while its cluster recovered](good-release-dropped-after-a-loss.md)
- [A paused generation began from a log that was older than its pause](old-log-lifts-a-pause.md)
## Rollouts, reverts and holds
- [A failed commit took an app back from under one that stayed](failed-commit-takes-an-app-from-under-another.md)
- [A late deploy, rollback or purge still acted in a freeze](late-generation-acts-in-a-freeze.md)
- [A staged deploy's leave let a late purge into a freeze](staged-leave-lets-a-purge-into-a-freeze.md)
- [Power cuts opened a wave for a release that always crashes](power-cuts-open-a-wave.md)
- [An upgrade that could do nothing before a freeze ran its migration inside it](late-rollout-runs-in-a-freeze.md)
- [A freeze fell between a migration and the app that needed it](freeze-cuts-a-group-in-two.md)
- [A frozen machine started an older instance after the newer hook](frozen-machine-starts-on-an-old-permit.md)
- [A probation passed on a silent machine's last word](probation-passes-on-a-last-word.md)
- [The crew's revert undid two generations](crew-revert-undid-too-much.md)
- [A generation was judged by starts that were not its own](generation-judged-by-older-starts.md)
- [`onFailure: hold` started the wrong release, or none](hold-starts-what-it-should-not.md)
- [A claimed hook started under the crew's hold](hook-starts-under-a-hold.md)
- [A rollout waited in silence for a machine whose disk hung](hung-machine-is-not-named.md)
- [The last good release was forgotten after a return to it](last-good-forgotten-after-a-return.md)
- [A deploy that lowered `replicas` waited for ever](lowering-waits-for-its-own-machines.md)
- [A release that fells machines after its proof took all of them](release-fells-machines-late.md)
- [A release was skipped for a newer one that could not begin yet](release-skipped-behind-a-wait.md)
- [After a restart and a held failure, crashed instances stayed down](restart-before-a-held-failure.md)
- [One sick machine kept a failed release on the others](revert-blocked-by-one-machine.md)
- [The crew could not revert after two deploys in one window](revert-has-no-release.md)
- [The crew's revert of a held failure did nothing](revert-of-a-held-failure.md)
- [`site revert` of a new schedule started a run at once](revert-of-a-schedule-runs-it.md)
- [`site revert` stopped a working app and started nothing](revert-stops-what-serves.md)
- [Rollouts that could not be ended, or took too much down](rollouts-that-never-ended.md)
- [Instances that served were stopped as spare](spare-instances-stopped-too-soon.md)
- [A rollout ordered and stopped a replica without end](stateful-release-offered-in-a-loop.md)
- [A stuck change of `machines` held up a rollback](stuck-move-holds-up-a-rollback.md)
- [The last good release was not kept up behind a stuck upgrade](stuck-upgrade-heals-nothing.md)
- [A new file whose label picked no cluster was `unchanged`](new-file-with-a-misspelt-label.md)
- [Metrics behind a redirect were read as an empty page](metrics-behind-a-redirect.md)
- [Rules on probation misjudged a new series, and NaN](probation-rules-differ-from-prometheus.md)
- [A change of user that was cut short was never taken back](interrupted-change-of-user-is-not-taken-back.md)
- [Power cuts let a crashing release pass its probation](power-cuts-pass-a-crashing-release.md)
- [Mended weights came without their vocabulary](mended-files-come-without-their-partner.md)
- [Older code under a higher number met a need](older-code-meets-a-need.md)
- [The ground sent two failed Files again and again](failed-files-are-sent-for-ever.md)
- [New Files restarted their user outside its window](later-files-ignore-their-users-window.md)
- [The crew's revert of one app held the next deploy of another](crews-revert-holds-a-partner.md)
- [A removed upgrade went on running](lodestar-was-shown-removed-while-it-ran.md)
- [The ground's answer lifted a hold on a site that was put back](the-grounds-answer-lifted-a-new-hold.md)
- [The ground's answer revived a lifted hold, and left a reverted release](the-grounds-answer-revived-a-lifted-hold.md)
- [`replicas replace` was refused, and still took effect](a-refused-replacement-took-effect.md)
- [A new shipment got a lost one's stamp, and was never delivered](a-shipment-got-a-lost-ones-stamp.md)
- [A slow replica counted as dead, and could leave with the only copy](a-slow-replica-counted-as-dead.md)
- [A job ran the same times again after its clock went back](job-repeats-times-after-its-clock-goes-back.md)
- [After a loss, one app of a group began before the others had arrived](member-begins-early-after-a-loss.md)
- [A replaced computer that booted with its cable out acted as the site](replaced-computer-acts-as-the-site.md)
- [A group took back what a later app still needed](group-reverts-under-a-reverted-user.md)
- [Two runs of a scheduled job overlapped once its agent and shim were killed](scheduled-run-outlives-its-shim.md)
- [A newer generation's hook began before an older instance](slow-start-is-overtaken.md)
- [A signal could reach the next process with the same id](signals-by-stale-process-ids.md)
- [A site that could only call out was never reached after a move, or when it was added](site-that-only-calls-out-is-lost.md)
- [Power cuts helped a crashing release of three replicas through its probation](power-cuts-pass-three-replicas.md)
- [Six drawn seeds that are still open](six-open-seeds.md)
- [Restarts of agents made a probation take as long again](restarts-of-agents-prolong-a-probation.md)
- [A site that knew only the followers' addresses was never answered](site-calls-only-followers.md)
- [The eta of Files left out their users' rollouts](eta-of-files.md)
- [A release could start with damage that its disk took after the full check](start-trusts-an-old-check.md)
- [After a restart of its agent, a touched file passed for a newer one](touched-file-passes-for-newer.md)
- [A purge was acknowledged before its deletions were synced](purge-is-not-synced.md)
- [Open bugs of the runtimes, in which two histories look the same](runtimes-cannot-tell.md)
- [A second copy that did not arrive was never made again](second-copy-is-ordered-once.md)
- [A lifted hold returned with an intent](lifted-hold-returns-with-an-intent.md)
- [A waived generation still started](a-waived-generation-still-starts.md)
- [Reverted code missed the Files that had waited for it](reverted-code-misses-its-waiting-files.md)
- [Renaming an app with a fixed port deadlocked on a site of 3.0](a-rename-deadlocked-on-a-site-of-three.md)
- [The Go client's `Pulses` stayed with a dead replica](pulses-stayed-with-a-dead-replica.md)
- [A replaced computer displaced the one that had taken over](replaced-computer-displaces-the-second.md)
- [The changes that 3.0 had saved lost their apps](changes-of-three-lost-their-apps.md)
- [A run under a fast clock was believed again as its date came near](a-fast-clocks-run-was-believed-again.md)
- [A reverted app stays down on a site that is reinstalled from 3.0](a-reverted-app-stays-down-on-a-reinstalled-site.md)

## Placement, drains and retirements
- [Another app's upgrade took the room that a group needed to revert](upgrade-takes-a-groups-room.md)
- [Going back waited for a long proof, or for a machine that kept rebooting](going-back-is-held-up.md)
- [A deploy, a surge, a drain or a revert stopped the instances that served](last-good-instance-is-stopped.md)
- [After a loss of disks, the only instance was stopped before its replacement had arrived](last-instance-stops-below-a-floor.md)
- [A drain answered "done" while an instance stayed](drain-names-nothing-that-stays.md)
- [A drain was called done while a hook or a job ran](drain-overlooks-a-hook.md)
- [A drain stopped the only good instance too soon](drain-stops-before-the-proof.md)
- [A drain that overtook a retirement voided it](drain-voids-an-earlier-retirement.md)
- [A fixed port did not pass from one app to the next](fixed-port-handover.md)
- [A machine that was no longer counted ran on](machine-beyond-the-count.md)
- [Another app took the port that a revert needed](old-port-taken-during-a-rollout.md)
- [A retirement ran a replica twice during a long `stop.grace`](retirement-overlooks-the-grace.md)
- [A retirement did too little while an app was held](retirement-under-a-hold.md)
- [Starts on machines that did not fit](start-on-a-machine-that-does-not-fit.md)
- [A start lacked the address of an app that it needs](start-without-a-needed-address.md)
- [A replica stayed down beside idle machines](stopped-replicas-bar-their-machines.md)
- [A dropped machine stayed in service until some later restart](a-dropped-machine-stayed-in-service.md)
- [A revert had no room for the replicas that its upgrade had stopped](revert-lacks-room-for-stopped-replicas.md)
- [A retirement dropped what was in play on the site](a-retirement-dropped-what-was-in-play.md)
- [A deploy with room for no replica was given an eta](no-room-but-an-eta.md)
- [A machine that was cut off restarted an older generation](cut-off-machine-restarts-an-older-generation.md)
- [A stateful replica ran on beside its successor, on a machine that was retired while cut off](retired-replica-has-a-twin.md)
- [A machine that freezes after its permit starts an older instance](start-after-a-freeze.md)
- [A crew's revert took the room of another app's revert](a-crews-revert-took-kept-room.md)
- [A group's revert lost its room](a-groups-revert-lost-its-room.md)
- [A revert's port was not kept on a machine that its upgrade had left](a-reverts-port-was-not-kept.md)
- [Two groups kept each other's room](two-groups-kept-each-others-room.md)

## Stateful replicas and their data
- [A site forgot an added machine, and its replica started empty elsewhere](site-forgets-an-added-machine.md)
- [A spare took the number of a machine that was only down](spare-takes-a-down-machines-number.md)
- [`outbox discard` deleted the dump that a restore would need](discard-deletes-the-last-copy-of-a-dump.md)
- [A replaced computer never loaded the dump that was put back in a job's box](dump-in-a-jobs-box-is-never-taken.md)
- [On NFS, an outbox took and deleted a file that another machine was still writing](outbox-takes-half-a-file-on-nfs.md)
- [The manual restored a backup to a folder that nothing read](backup-restored-where-nothing-looks.md)
- [`site restored` hid that data was lost](site-restored-hides-lost-data.md)
- [A replica whose machine was off while every other disk was lost started empty elsewhere](forgotten-home-is-guessed.md)
- [An app that became stateful left its data during an agent's restart](home-chosen-while-its-machine-restarts.md)
- [Stateful apps that began together took one machine](homes-chosen-together.md)
- [An app that became stateful again went back to stale data](homes-outlive-a-stateless-time.md)
- [A migration ran on a new, empty replica](hook-runs-on-an-empty-replica.md)
- [A job that became stateful went back to stale data](job-returns-to-stale-data.md)
- [A data disk that outlived its system disk was taken for empty](kept-data-disk.md)
- [After every disk was lost, one old disk moved replicas off their data](old-homes-outrank-new-ones.md)
- [After a removal, an app returned to stale data](redeploy-picks-stale-data.md)
- [A stateful replica ran twice, or on data that was not its own](replica-on-the-wrong-data.md)
- [Stale replica tags set live data aside](stale-replica-tag.md)
- [A purged directory could keep the copy of its tags](tags-outlive-a-purge.md)
- [A new controller was ready before it had the waiting files](a-new-controller-was-ready-before-it-had-the-crates.md)
- [A proxy's page was saved as an outbox's file](a-proxys-page-was-saved-as-a-file.md)
- [Crates that were home filled the disk while the second computer was off](crates-pile-up-without-a-second-computer.md)
- [One flipped bit lost all the files of a crate, unsaid](damaged-crate-vanishes.md)
- [The PostgreSQL example was restored without its roles and other databases](example-dumps-one-database.md)
- [A file that was handed over again counted twice towards `keep`](file-counted-twice-for-keep.md)
- [`outbox get --newest` passed over a file that was sent again](file-sent-again-is-not-the-newest.md)
- [Files stayed in a box for good, with no alert](files-stay-in-a-box-unsaid.md)
- [The ground deleted files by a `keep` that was not in force](keep-of-a-label-deletes.md)
- [A file that was handed over late displaced newer ones](late-file-passes-for-the-newest.md)
- [A file that the app had opened again was deleted from its box](open-file-is-taken.md)
- [A purge deleted the files that waited in a full outbox](purge-empties-a-full-outbox.md)
- [A replica started empty while the computer with its dump was away](replica-starts-empty-while-its-dump-is-away.md)
- [An app that was deployed again after a removal started on older data](redeploy-starts-on-older-data.md)
- [`site restored` found no state, and said that it was forgotten](site-restored-found-nothing-and-said-done.md)
- [A hook took from a root container's server the folders that it had been given](hook-takes-a-root-containers-data.md)
- [A replica started empty when its new image moved the VOLUME](moved-image-volume-starts-a-replica-empty.md)
- [A new user's hook or job could not write in a new volume or box](new-users-hook-cannot-write-a-new-folder.md)
- [Setting data aside moved the disk that was mounted on a volume](setting-data-aside-moves-a-mount.md)
- [A successor of another image user took the data from the instance that still served](surge-takes-the-old-users-data.md)
- [Data on a volume's own disk was reported lost after a reinstall](volume-on-its-own-disk-is-called-lost.md)
- [`apply` sent on a configuration file that had failed in staging](failed-file-was-sent-on.md)
- [A machine that was put back from a recent image raised no alert](recent-image-raises-no-data-lost.md)
- [A file was taken although its only copy rested on a rotten chunk](crate-rests-on-a-rotten-chunk.md)
- [`data discard` moved the files that waited in an outbox aside](discard-sets-an-outbox-aside.md)
- [A queue that had drained its directory was given an old dump](drained-queue-is-restored.md)
- [A new install after a purge loaded the purged data](purged-data-is-restored.md)
- [A restore after a fresh install replaced data that had outlived it](restore-replaces-data-that-outlived-a-reinstall.md)
- [A second computer that had restarted never copied the crates that it missed](second-computer-misses-its-order.md)
- [A second replica's loss of data was posted to nobody](second-loss-is-not-posted.md)
- [A file that was put in last passed for an older one](files-are-ordered-by-their-own-dates.md)
- [A purge kept a file that could never go home, and its alert](purge-spares-what-can-never-go.md)
- [A rotated log raised `outbox-stuck`](rotated-log-is-called-stuck.md)
- [A power cut just before a restore let the replica start empty](power-cut-before-a-restore.md)
- [A dump that had been too large displaced the newer ones](passed-file-displaces-newer-ones.md)
- [An outbox on NFS sent nothing, or hid a file for good](outbox-on-nfs.md)
- [A second computer stayed unready for a crate that had gone](second-computer-owes-a-deleted-crate.md)
- [A revert started old code on data that a held generation had migrated](revert-goes-past-a-held-migration.md)
- [After a lost disk, a purge hid later dumps, or no longer hid earlier ones](purge-loses-its-date.md)
- [A replica with a volume stayed down after a takeover and a retirement](replica-with-a-volume-waits-after-a-takeover.md)
- [Data that the ground had not heard of was lost with no alert](unreported-data-is-lost-in-silence.md)
- [An earlier image's volume hid data, or stopped a revert](earlier-volume-is-mounted-wrongly.md)
- [A container lost sight of an earlier volume on a site that went back to 3.0](earlier-volume-is-not-mounted-under-three.md)
- [A dump from before a purge was loaded after a loss of disks](purged-dump-is-loaded-after-a-loss.md)
- [A restore loaded an older dump, or none, although a newer one had come home](restore-loads-an-older-dump.md)
- [An outbox file came home with other bytes](outbox-file-with-other-bytes.md)
- [One site's backlog at a relay delayed the other sites' files](relay-starves-other-outboxes.md)
- [`data adopt` started nothing on data that had replaced half a restore](adopt-waits-on-a-refilled-mount-point.md)
- [`keep` deleted one of two files of the same millisecond](keep-breaks-a-tie-by-hash.md)
- [A new app's data was lost to an old image, with no alert](new-apps-data-is-lost-to-an-image.md)
- [A salvaged crate passed for the newest, without its newest file](salvage-passes-for-the-newest.md)
- [A replica that waited for its lost dump had no folder to put it in](waiting-replica-has-no-box.md)
- [A restore waits for a dead controller after a new epoch](restore-waits-for-a-dead-controller.md)
- [One `data discard` let later restores load an older dump unasked](a-discard-waived-later-restores.md)
- [A test restored a dump of half its migration](a-test-took-half-a-migrations-dump.md)
- [A restore could load an older file from a box beyond an epoch's list](box-beyond-an-epochs-marks.md)
- [Without root, a restore went on writing to a disk that was mounted below its data](restore-without-root-writes-to-a-late-disk.md)
- [A box stopped if the leader's only copy of a crate was damaged](damaged-first-copy-stops-a-box.md)
- [A dump from before a purge was loaded, if the purge had run under 3.0](purge-under-three-hides-no-dump.md)
- [A file that was packed twice counted twice towards `keep`](repacked-file-counts-twice.md)
- [A site that was reinstalled from 3.0 loaded a dump over live data](a-reinstalled-site-loaded-a-dump-over-its-volume.md)
- [A first stateful generation's data was lost in silence](a-first-stateful-generation-lost-data-in-silence.md)
- [A site that is reinstalled from 3.0 still loads a dump over live data](a-spec-on-its-way-reaches-a-reinstalled-site.md)

## Jobs and hooks
- [A scheduled run started beside one of which the site had lost its record](run-starts-beside-a-forgotten-one.md)
- [A hook ran twice after a join from a copy of the ticket](hook-runs-twice-after-a-copied-ticket.md)
- [By default, a paused machine woke with its run beside the next](paused-machine-makes-two-runs.md)
- [A job's first scheduled run could be lost](first-scheduled-run-is-lost.md)
- [A generation began while a scheduled run was open](generation-under-an-open-run.md)
- [A job was misled about the apps that it needs](job-and-what-it-needs.md)
- [A changed schedule started a run at once](new-schedule-runs-at-once.md)
- [Two runs of a scheduled job could overlap](scheduled-runs-overlap.md)
- [A hook that was stopped could count as a success](stopped-hook-succeeds.md)
- [An agent's restart gave a hook its whole timeout again](timeout-begins-again.md)

## Machines, processes and containers
- [An app's address led to another app, or nowhere, on a machine with no address in the fleet file](address-leads-to-another-app.md)
- [Who owned a container's files depended on one file, the machine's past, or another site](one-file-of-nobodys-takes-roots.md)
- [`convert` made secrets of plain settings, and wrote a short password in the clear](convert-misjudges-secrets.md)
- [All of nobody's files were copied at each start](nobodys-files-are-copied-at-each-start.md)
- [An image whose index says x86_64 no longer ran](index-spells-the-processor-otherwise.md)
- [A hotfix started the old image on an empty store, and its writes were lost](hotfix-sends-the-old-image-to-another-store.md)
- [A hotfix with its own code started on an empty store, and two sound hotfixes were refused](hotfix-of-code-starts-on-an-empty-store.md)
- [A hotfix started old code on an empty store whose path was made of a variable](hotfix-of-a-variable-moves-the-store.md)
- [A container's hotfix never began on an image that the ground had not heard of](hotfix-never-begins-on-an-unheard-image.md)
- [The ground sent back an older dump, or a retired site's](ground-sends-back-the-wrong-dump.md)
- [A removal deleted its last backup at work, if the install takes one too](removal-deletes-a-backup-that-installs-make.md)
- [A virtual machine that an install made held up every upgrade, and the removal](standing-custom-hook-holds-up-upgrades.md)
- [A rollback skipped its down migration in silence, because of a custom hook](rollback-drops-its-hooks-for-a-custom-one.md)
- [A machine or a pod got another processor's build](build-chosen-by-its-configuration.md)
- [A machine that missed a rollback gave the good image the failed one's volume](late-machine-mounts-a-failed-volume.md)
- [After a failed surge, the log was another instance's](surge-shares-one-log.md)
- [While 31 error lines kept repeating, no new one was sent](repeats-keep-new-lines-out.md)
- [A hook took the serving container's data, or found an empty file](hook-disturbs-the-serving-container.md)
- [A failed image's volume hid the app's data](failed-volume-hides-data.md)
- [A hotfix started the old image on the new file's volumes](hotfix-takes-the-new-volumes.md)
- [An agent's text that could not be sent](agent-text-that-cannot-be-sent.md)
- [A container that failed at once could pass for a success](container-exit-is-lost.md)
- [A container's exit synced the whole disk](container-exit-syncs-the-disk.md)
- [An exit on a drained machine was not in the logbook](exit-before-a-stop-is-logged.md)
- [A container's `HOME` is not always its data directory](container-home.md)
- [A daemon outlived its instance if the shim was killed](daemon-outlives-its-shim.md)
- [A flipped bit made an agent take itself for a copy](damaged-origin.md)
- [A damaged record kept an agent from starting](damaged-record-names-a-stranger.md)
- [A command that had exited counted as healthy](dead-command-counts-as-healthy.md)
- [A command that had exited was proven](dead-command-is-proven.md)
- [A drawn port was held by a fork](drawn-port-held-by-a-fork.md)
- [A fetch was told that no machine had the data](fetch-before-the-slots.md)
- [`fetch` tore a file that was written through a mapping](fetch-of-a-mapped-file.md)
- [`fetch` gave an old machine's copy as the newest](fetch-takes-a-stale-copy.md)
- [A start used files that the instance before had changed](files-checked-before-the-stop.md)
- [A hook gave an app's new data directory back to root](hook-returns-data-to-root.md)
- [A hook of a new user took the data from the serving instance](hook-takes-the-data.md)
- [A release that hung before `minHealthy` had passed was proven](hung-check-is-proven.md)
- [An app's last words were lost if its log was slow](last-words-lost-on-a-slow-disk.md)
- [A node's log could stop it](log-holds-up-its-node.md)
- [Deleting in an app's folders crossed mounts and followed links](purge-crosses-a-mount.md)
- [A root container left data that the next release could not read](root-container-keeps-the-data.md)
- [Another program's answer counted as health](strangers-answer-is-health.md)
- [A new volume was not its app's until the second start](volume-of-another-user.md)
- [An app stayed reverted if the ground heard of that only after the mending commit](revert-heard-after-its-mend.md)
- [A replica served from an emptied volume, since another still had logs](emptied-volume-beside-logs-serves-no-rows.md)
- [A hotfix gave a stateful container a HOME that was not kept](hotfix-moves-a-stateful-containers-home.md)
- [Mending one file took all the others from a running instance](mending-takes-a-running-instances-files.md)
- [A stable address cut a job's last bytes off, with a clean end](stable-address-cuts-a-stream-short.md)
- [A stable address ended a subscription to datagrams after 30 seconds](stable-address-ends-a-subscription.md)
- [A stable address took a short restart for an outage that had long ended](stable-address-remembers-an-old-outage.md)
- [A job still succeeded when its stable address had dropped its bytes](stable-address-drops-bytes-unreported.md)
- [An outgoing instance lost an app that its successor did not need](stable-address-of-an-outgoing-instance-goes-stale.md)
- [An app that the ground added to a mending commit was not treated as part of it](resent-app-was-no-full-member.md)
- [A hook was denied its own user's volume after a root container of two users](hook-is-denied-its-own-volume.md)
- [A hotfix kept the old `HOME` and dropped its volume](hotfix-kept-a-home-without-its-volume.md)
- [An entry of files left an empty file in a volume](config-file-leaves-a-stub.md)
- [A rollback mounted the volume of the image that had failed](rollback-mounts-a-failed-volume.md)
- [An app could not write in the directories that its image had made in a volume](roots-directories-in-a-new-volume.md)
- [A volume that moved down, and back, hid files or could not be written](volume-moved-down-and-back.md)
- [A stable address dropped UDP answers from another of the server's addresses](udp-answer-from-another-address.md)
- [A revert hid what the app had written in a failed image's inner volume](revert-hides-a-seeded-inner-volume.md)
- [A container whose volume had moved started empty on a site that went back to 3.0](moved-volume-is-empty-under-three.md)
- [Before Linux 6.2, an app could empty the node's files](landlock-lets-an-app-truncate.md)

## Kubernetes
- [A rollback left out its Jobs behind a hook that serves, and a removal deleted its post-delete backup](custom-hooks-of-rollbacks-and-removals.md)
- [A rollback made no backup if the last said that it was ready](rollback-makes-no-backup-beside-a-ready-one.md)
- [A takeover, a handover or an older server refused what 4.0 had begun to write](adapted-charts-meet-the-server.md)
- [A hotfix was running, and the chart's old value still won](hotfix-leaves-the-charts-value.md)
- [A rollback wrote an upgrade's custom hook, and other hooks were passed over](rollback-writes-custom-hooks.md)
- [A handover, a revert or an upgrade of Lodestar lost a custom hook that the app needed](custom-hooks-that-must-last.md)
- [Custom hooks were deleted at work, and with their claims](custom-hooks-deleted-with-their-work.md)
- [An aggregated API that is down was taken for an outage](aggregated-api-is-an-outage.md)
- [A Gateway API object was deleted after its operator](custom-kinds-under-k8s-io.md)
- [A machine that was cut off undid a revert, or a purge, in Kubernetes](cut-off-machine-applies-again.md)
- [A removal's hook could not pull its image](delete-hook-has-no-image.md)
- [Any 404 was taken for a deleted object](kubernetes-404.md)
- [A new bare ReplicaSet passes its trial on the Pod that it adopts](kubernetes-bare-set-adopts-a-pod.md)
- [A bare ReplicaSet's upgrade was running while its pods were the old ones](kubernetes-bare-set-never-rolls.md)
- [No deploy could mend a StatefulSet whose pod crashed](kubernetes-broken-set-cannot-be-mended.md)
- [A StatefulSet took along a claim that lacked its labels](kubernetes-claim-without-its-labels.md)
- [A plain removal deleted the claims that a custom object owned](kubernetes-custom-object-takes-its-claims.md)
- [A revert deletes the good ReplicaSet that a failed Deployment has adopted](kubernetes-deployment-adopts-a-set.md)
- [A rollback did not restore a field that a later release had dropped](kubernetes-dropped-field-not-restored.md)
- [A change that did not fit took what others had set](kubernetes-fields-of-others-lost.md)
- [A slow finalizer keeps a failed release's workloads for a while](kubernetes-finalizer-delays-a-revert.md)
- [Objects that a Kubernetes app did not make](kubernetes-handed-over-objects.md)
- [A handed-over object stayed broken, or was deleted by a rollback](kubernetes-handover-not-undone.md)
- [A newer deploy deleted a migration in mid-run](kubernetes-hook-deleted-in-mid-run.md)
- [A Job that ran again when its app moved](kubernetes-job-in-mid-run.md)
- [A withdrawal that was tried again deleted a reverted app](kubernetes-late-withdrawal.md)
- [A machine that woke from a freeze wrote over a newer release](kubernetes-late-writes.md)
- [A manifest had no effect, and the generation was running](kubernetes-manifest-without-effect.md)
- [The loss of a machine rolled a Kubernetes upgrade back, and ran its hooks twice](kubernetes-move-turns-a-rollout-back.md)
- [A List with a name was taken for an object](kubernetes-named-list.md)
- [A failed release's label on a Namespace blocked its revert](kubernetes-namespace-label-outlives-its-release.md)
- [Pruning what pods still use](kubernetes-objects-in-use.md)
- [An instance was proven on another version's pods](kubernetes-overtaken-instance-is-proven.md)
- [An update that a policy refused was made by deleting the object](kubernetes-policy-got-round.md)
- [An upgrade pruned a database, and then failed](kubernetes-pruned-before-proof.md)
- [A failed upgrade destroyed a StatefulSet's claims](kubernetes-pruned-set-takes-its-claims.md)
- [A purge left a StatefulSet's claims](kubernetes-purge-leaves-claims.md)
- [A removal needed the right to read Secrets](kubernetes-removal-needed-secrets.md)
- [A Kubernetes removal whose machine was down](kubernetes-removal-without-its-machine.md)
- [A revert deleted every unready pod of a StatefulSet at once](kubernetes-revert-deletes-unready-pods.md)
- [A revert drops a field that the failed release had taken from someone else](kubernetes-revert-drops-others-fields.md)
- [A revert leaves a failed release's content in a ConfigMap that is an upgrade hook](kubernetes-revert-leaves-a-hooks-settings.md)
- [A revert scaled a workload to one, and its claims were deleted](kubernetes-revert-scales-to-one.md)
- [What a failed release added kept its revert from ever being ready](kubernetes-revert-waits-for-its-own-pruning.md)
- [A CronJob's run waited for an image from a machine that had gone](kubernetes-scheduled-run-is-stranded.md)
- [A StatefulSet was ready before its pods were available](kubernetes-set-ready-too-soon.md)
- [An app that was unready at the upgrade from 7496711 was installed again](kubernetes-sick-app-is-installed-again.md)
- [A claim whose owner could not be read was left to the garbage collector](kubernetes-unknown-owner.md)
- [An object that could not be read stopped the deadline, and blocked the revert](kubernetes-unreadable-object.md)
- [A Job never expired, and a Pod was not restarted](kubernetes-unwatched-work.md)
- [The upgrade from 7496711 ran a chart's migration again](kubernetes-upgrade-repeats-a-hook.md)
- [An outage of the Kubernetes API failed a sound release](outage-fails-a-release.md)
- [A Kubernetes database was reverted with its group](kubernetes-database-reverts-with-its-group.md)
- [An object that was given back regained an item that the crew had removed](kubernetes-given-back-object-regains-a-removed-item.md)
- [Kubernetes objects were deleted while a probation or a group could still go back to them](kubernetes-prunes-what-a-probation-or-group-needs.md)
- [A plain removal deleted a StatefulSet's claims](kubernetes-remove-deletes-a-sets-claims.md)
- [A revert deleted the claim of a replica that the failed release had added](kubernetes-revert-deletes-added-replicas-claims.md)
- [A revert ran an expired Job again](kubernetes-revert-repeats-an-expired-job.md)
- [A Kubernetes rollback overwrote a field that the crew had set](kubernetes-rollback-overwrites-others-fields.md)
- [Taking back a first install deleted what the crew had handed over](kubernetes-undone-install-deletes-what-was-handed-over.md)
- [Undoing a chart's removal overwrote its password, and ran its install Job](kubernetes-undone-removal-overwrites-a-password.md)
- [A revert pruned a role that a running hook had through someone else's binding](kubernetes-hook-loses-a-role-that-others-give-it.md)
- [A removal's dry run claimed to know more than it did](kubernetes-dry-run-claims-too-much.md)
- [A database that was a hook was never looked at again](kubernetes-database-that-is-a-hook.md)
- [A delete hook blocked an app for good, without the right to Secrets](kubernetes-delete-hook-without-secrets.md)
- [References in a Kubernetes app's `env` stayed as typed](kubernetes-env-is-not-filled-in.md)
- [A full quota of objects stopped a change that made none](kubernetes-full-quota-stops-a-change.md)
- [A revert deleted a hook that was at work in an init container](kubernetes-hook-in-its-init-container.md)
- [`deploy` was silent about a shipped image that nothing would pull](kubernetes-image-in-an-argument.md)
- [Four more ways lost the password that a claim needed](kubernetes-install-overwrites-a-password-in-use.md)
- [Charts with an empty protocol or a repeated item failed on the cluster](kubernetes-lists-that-an-apply-refuses.md)
- [A migration ran for a release that the account could not apply](kubernetes-migration-runs-before-a-forbidden-object.md)
- [A purge deleted claims that were marked to be kept](kubernetes-purge-deletes-a-marked-claim.md)
- [Without the right to claims, a removal hung, and `--abandon` deleted claims](kubernetes-removal-without-the-right-to-claims.md)
- [A replaced kubeconfig was not used until the agent restarted](kubernetes-replaced-kubeconfig-is-not-read.md)
- [A restart emptied a key that the chart's Job had filled in](kubernetes-restart-empties-what-a-job-filled.md)
- [A restart overwrote a key that the chart's Job had written under 3.0](kubernetes-restart-overwrites-a-key-from-three.md)
- [A revert left an app at zero pods, and called it healthy](kubernetes-revert-leaves-what-a-hook-stopped.md)
- [Going back to an older definition erased a field from the crew's objects](kubernetes-rollback-erases-a-definitions-field.md)
- [A restart of the API server failed a sound rollout](kubernetes-starting-server-fails-a-rollout.md)
- [The rollback of a removal left out a Job whose work the removal had deleted](kubernetes-undone-removal-skips-a-needed-job.md)
- [A custom object with no status was ready if its definition could not be read](kubernetes-unreadable-definition-passes.md)
- [A claim with an empty `volumeName` stopped every restart](kubernetes-empty-volume-name-stops-a-restart.md)
- [The image of the pods below a partition was no longer served](kubernetes-image-below-a-partition-is-dropped.md)
- [A revert emptied a key that the app had filled](kubernetes-revert-empties-an-apps-key.md)
- [A revert left a Service selecting the failed version's pods](kubernetes-revert-keeps-a-selector.md)
- [A rollback skipped a Job whose work had been pruned](kubernetes-rollback-skips-a-pruned-job.md)
- [A release that brought its own rights was refused as forbidden](kubernetes-own-rights-are-refused.md)
- [A revert left a workload with no `replicas` as a failed hook had scaled it](kubernetes-revert-leaves-an-unnamed-scale.md)
- [The rollback of a removal skipped a Job whose work was deleted, if the chart had a claim](kubernetes-undone-removal-with-a-claim-skips-a-job.md)
- [A mended install kept its mistyped Secret for a claim that nothing had used](kubernetes-unused-claim-keeps-a-password.md)
- [A hook's Job waited for a custom object that came after it](kubernetes-custom-hook-comes-too-late.md)
- [A mistyped Job or hook, or a claim that could not grow, was refused only after the migration](kubernetes-earlier-object-hides-a-mistake.md)
- [A bare Pod that a node's shutdown had ended was called healthy](kubernetes-ended-server-is-healthy.md)
- [A failed upgrade ran a finished Pod again](kubernetes-finished-pod-runs-again.md)
- [A restart that replaced no pod was answered as done](kubernetes-restart-replaces-no-pod.md)
- [A revert emptied a key that a Job had filled in a hook's Secret](kubernetes-revert-empties-a-hooks-key.md)
- [An app started with an empty address for a Kubernetes app that it needs](needed-chart-has-an-empty-address.md)
- [A standby took over with the charter of its installation, and was cut off for good](a-standby-took-over-with-its-first-charter.md)
- [A machine that woke from a freeze started an older generation's hook](kubernetes-late-hook.md)
- [A restart left a workload that is a hook as it was](kubernetes-restart-skips-a-hook.md)
- [A Kubernetes app that was deployed after its user gave it an empty address](a-later-chart-gives-an-empty-address.md)
- [An agent of 3.0 applied a chart again, and erased a Secret's key](going-back-applied-a-chart-again.md)
- [A hook of a custom kind ran once, and never again](kubernetes-custom-hook-runs-once.md)
- [A chart's variable shadowed a secret, and pods got the wrong image or none](kubernetes-chart-is-not-adapted.md)

## Keys, secrets and access
- [`convert` wrote private keys, and passwords inside values, to `env`](convert-leaves-keys-and-dsns-in-env.md)
- [A ticket or a `ca.pem` that Windows or a mail program had saved was refused](ticket-from-a-mail-is-refused.md)
- [An app could get more than its own rights](app-gains-rights.md)
- [Apps that share a user can signal each other, and change each other's modes](apps-that-share-a-user.md)
- [A secret from two deploys ago was not masked](former-secrets.md)
- [JSON output could drive a terminal](json-controls.md)
- [A replica without the new key made its site mute](key-that-one-replica-lacks.md)
- [A log could outlive the mask of its secrets](log-outlives-its-mask.md)
- [A deployer read any release by naming it](naming-a-release.md)
- [A computer that is replaced during a change of keys can silence a cluster](node-installed-with-an-unapplied-key.md)
- [A refusal was missing from the audit log](refusal-not-audited.md)
- [A retired relay could introduce itself to a site with new files](retired-relay-introduces-itself.md)
- [A rollback was a way round two permissions](rollback-permissions.md)
- [A secret was masked only as Go encodes it](secrets-in-other-encodings.md)
- [The console's single sign-on failed in an election](sign-on-fails-in-an-election.md)
- [Views and exports went past a role](views-past-a-role.md)
- [A host volume gave more than its spec said](volumes-give-too-much.md)
- [The audit log named a hidden app in another's refusal](audited-refusal-names-a-hidden-app.md)
- [A cancellation started a privileged version that had never run](cancel-starts-a-privileged-version.md)
- [Claims named hidden clusters](claims-name-hidden-clusters.md)
- [A drain that could not finish named hidden apps](drain-names-a-hidden-app.md)
- [A viewer of Files read the name and the log of a hidden user](files-show-a-hidden-users-log.md)
- [`get` showed the settings of hidden clusters](get-shows-hidden-overrides.md)
- [The alert of a halted group named a hidden app](halted-groups-alert-names-a-hidden-app.md)
- [A hotfix let a team's code load another team's dump](hotfix-loads-a-hidden-dump.md)
- [A hotfix let a team's code read Files that the team may not view](hotfix-reads-hidden-files.md)
- [A rollback gave code Files that its caller may not view](rollback-reads-hidden-files.md)
- [The note of a taken port named a hidden app](taken-port-names-a-hidden-app.md)
- [A restored ground believed revoked sites and signers again](a-restored-ground-forgot-revocations.md)
- [Two reverts by the crew had one audit entry](two-reverts-had-one-audit-entry.md)
- [A former secret showed in metrics after an agent's restart](former-secret-in-metrics.md)
- [An `apply` that was refused for want of rights left no audit entry](refused-apply-is-not-audited.md)
- [The use of a revoked session left no audit entry](revoked-session-is-not-audited.md)
- [A session kept the groups of a claim that no longer counted](session-outlives-its-groups-claim.md)
- [A viewer could import another team's outbox files](viewer-imports-files.md)
- [A site that listened for over eight peers cut their sessions without end](ninth-caller-cuts-a-session.md)
- [`token revoke sso:EMAIL` missed sessions](revocation-misses-an-unverified-address.md)
- [A sign-on that was under way outlived its client](sign-on-outlives-its-client.md)
- [A pause started a privileged version that a cancellation could not](pause-started-a-privileged-deploy.md)
- [A hotfix of settings ran with Files that its sender may not view](hotfix-on-a-probations-fallback-reads-no-hidden-files.md)
- [A plain deployer could let a privileged version begin](orders-start-no-privileged-app.md)
- [The answer to a pause named hidden clusters](pause-names-no-hidden-cluster.md)
- [Audited refusals named no token, machine or purge, and a steering no cluster](refusals-name-too-little.md)
- [A restored ground believes a revoked site's reports](a-restored-ground-believes-a-revoked-site.md)
- [A restored ground could not raise its relay for an hour, and kept secrets suspended](a-restored-ground-did-not-hear-its-relay.md)
- [A secret inside longer base64 left its machine in a log that release 2.0 had written](log-of-2-0-keeps-a-basic-header.md)
- [What the crew did out of contact was never audited](crews-actions-are-lost-with-the-log.md)
- [A team's mend deployed another team's app, even through a freeze](a-mend-deploys-beyond-its-authors-rights.md)
- [A release that newer deploys displaced went with no entry in the audit log](a-displaced-release-was-not-audited.md)
- [A refused `rollback --change` was audited as an `apply` of nothing](a-refused-undo-was-audited-as-apply.md)
- [`audit` and the console hid what a refused request had named](the-audit-hid-what-was-refused.md)
- [Of several overrides out of contact, only the last was audited](only-the-last-override-is-audited.md)
- [A revoked operator returned with an earlier ID token](revoked-operator-returns-by-an-id-token.md)
- [Sign-on failed with ordinary providers, and a typo shut everyone out](sign-on-assumed-one-kind-of-provider.md)

## Upgrades of Lodestar
- [A new schedule and a lost disk raise a false `job-failed`](new-schedule-and-lost-disk-fail-a-job.md)
- [A leader that froze for 10 s seems to have gone back](frozen-leader-seems-to-go-back.md)
- [A probation keeps a port from the app that it needs](probation-keeps-a-needed-port.md)
- [A revert does not take back a filled Kubernetes `env`](filled-env-is-not-reverted.md)
- [An upgrade from 3.0 erases a key that a chart's Job wrote](upgrade-erases-a-jobs-key.md)
- [A raised level was taken for proof that an agent on 7496711 had been wiped](a-raised-level-was-taken-for-a-wiped-disk.md)
- [Agents that were dropped while on 7496711 returned as a quorum, and a hook ran twice](dropped-agents-returned-as-a-quorum.md)
- [A dry run was refused while the ground was mixed](dry-run-in-a-mixed-ground.md)
- [An election ended a survivor's trial, and stopped the ground](election-ends-a-survivors-trial.md)
- [An upgrade from 7496711 takes all of a cluster's agents together](first-upgrade-takes-all-agents.md)
- [An upgraded program that ran a minute between hangs was kept](hangs-a-minute-apart.md)
- [The crew's hold did not stop an upgrade of Lodestar](hold-misses-an-upgrade.md)
- [Emptied controllers on the old package overlooked a hold](old-package-overlooks-a-hold.md)
- [Agents on 7496711 counted as silent keepers, and stopped their own upgrade](older-agents-were-silent-keepers.md)
- [A cluster was raised while it went back to 7496711](raised-while-going-back.md)
- [A relay gave up an upgrade that it had proved](relay-fails-a-proven-upgrade.md)
- [A purge that was replaced under 7496711 still deleted the data](replaced-purge-outlives-the-upgrade.md)
- [An upgrade that was replaced in its trial was shown as `unknown`](replaced-upgrade-is-unknown.md)
- [Adding a standby stopped the nodes whose package was 7496711](standby-stops-the-old-package.md)
- [An agent tried an older upgrade of Lodestar](upgrade-from-an-old-disk.md)
- [An upgrade could lose a site that nobody can visit](upgrade-loses-a-site.md)
- [A controller with the package of 2.0 stripped the later keys from specs](an-older-package-stripped-the-record.md)
- [A group behind a gateway could not be upgraded](site-behind-a-gateway-never-upgrades.md)
- [A wiped site refused an unsigned return to a program](a-wiped-site-refused-an-unsigned-return.md)

## Tests and checkers
- [The lab's fast clock shortened the test apps' deadlines](fast-clock-shortens-deadlines.md)
- [The simulator demanded a second copy just after a retirement](checker-misses-a-fresh-retirement.md)
- [A save that a test held back timed out](held-save-times-out.md)
- [The checker took a held rollout for settled](hold-over-a-lost-proof.md)
- [A test interrupted an agent that was changing its program](interrupted-while-going-back.md)
- [A known bug's test could miss its bug](known-bug-hidden-by-pooled-memory.md)
- [Tests that share a cluster waited for one kubelet](one-kubelet-for-all.md)
- [A dial outlived its pull, and read a test's variable](registry-patience-race.md)
- [A test's only scrub came before its damage](scrub-before-the-damage.md)
- [The real run of `smoke` had about a second to spare](smoke-has-seconds-to-spare.md)
- [A test left Pebble writing in a folder that was being removed](test-leaves-pebble-running.md)
- [A test read its own memory without root](test-reads-its-own-memory.md)
- [Tests raced a failing app's exit against `minHealthy`](tests-race-an-exit-against-min-healthy.md)
- [Tests that a stall of a few seconds could fail](tests-raced-real-timeouts.md)
- [Two runs of the process runtime's tests shared instance IDs](tests-share-instance-ids.md)
- [Tests began before the ground listened](tests-start-before-the-ground.md)
- [Tests of real processes that could not bear a stall](tests-that-could-not-bear-a-stall.md)
- [Tests that took a chance](tests-that-looked-once.md)
- [A test took a stranger for an instance that had ended](tests-trust-process-numbers.md)
- [Two tests failed when the machine was very busy](tests-wait-on-a-slow-disk.md)
- [The checker did not know of an op that was read, and lost before its answer](unanswered-op-lost-with-two-disks.md)
- [The lab's stand-in sites ran nothing](stand-ins-dropped-guarded-intents.md)
- [The simulator's administrator skipped a step of the restore](the-labs-administrator-never-resumed-keys.md)
- [The simulator lost a restore's write with its agent](the-model-lost-a-restores-write.md)
- [A stable address failed or held up a job whose retry had got through](stable-address-fails-a-job-that-retried.md)
- [A retired machine that could run nothing kept stateful apps down, and the console and 3.0's command could not end the wait](retired-machine-is-awaited.md)
- [A lone controller waited for an answer that it had not asked for](lone-controller-never-asks-about-its-override.md)
- [The checker of commands missed three rules of the manual](checker-missed-three-rules.md)
- [Going back overfilled a machine that only the upgrade fitted](going-back-overfills-a-machine.md)
- [A missing replica hid that an app kept older files](missing-replica-hides-kept-files.md)
- [With few keepers, a crashed instance stays down while the controllers are](few-keepers-restart-nothing-unasked.md)
- [A held deploy ran once the crew added `--start-anyway`](start-anyway-runs-a-held-deploy.md)
- [A test's child was reaped before the test could wait for it](test-lost-its-child.md)
- [The checker held a bearer to a count that both ends had lost](checker-counts-a-budget-that-both-ends-lost.md)
- [The checker missed a declaration that took under a second](checker-misses-a-quick-declaration.md)
- [The checker took a displaced release for the last good one](checker-takes-a-displaced-release-for-good.md)
- [A new release broke the good one's model](releases-shared-inodes.md)
- [An artifact that could not be what was meant ran as a success](artifact-is-not-what-was-meant.md)
- [The ground deleted files by the `keep` of a deploy that was rolled back](ground-forgets-what-a-cluster-chose.md)
- [A rollback whose hook failed started the old code anyway](chosen-rollback-starts-old-code.md)
- [A later command brought back what was undone, or dropped what was not](later-command-brings-back-what-was-undone.md)
- [After lost disks, another release or other settings came back](another-release-returns-after-lost-disks.md)
- [A deployer could bring back a privileged release](chosen-return-needs-no-rights.md)
- [A cancelled `--break-freeze` let a migration or a purge into the freeze](cancelled-deploy-breaks-a-freeze.md)
- [A rollback went forward to a release that had only waited](rollback-starts-what-only-waited.md)
- [A group reverted to a pair that no commit had](group-reverts-apart.md)
- [A return let a release off its probation](return-ends-a-probation.md)
- [A cancellation drops a `--to last-good` that has yet to begin](cancellation-drops-a-waiting-last-good.md)
- [One fast clock lost every site's samples, and `events` left things out in silence](logbook-under-a-fast-clock-or-at-its-limits.md)
- [`wait` never ended behind a proxy that buffers, and paging went round for ever](wait-behind-a-buffering-proxy.md)
- [A scheduled job ran beside its own live run](silent-run-is-given-up-early.md)
- [A new site with the package of 4.0 ran nothing in silence, and then failed its first deploy](new-site-with-an-older-package.md)
- [`join --again` destroyed the only keys to a site's secrets](join-again-destroys-the-sites-keys.md)
- [A restore on new computers lost the webhooks](restore-loses-the-webhooks.md)
- [A revocation threw out a replacement, or left the stolen node a member](revocation-ends-the-wrong-node.md)
- [Replacing a signer undid its revocations at a retired site](retired-site-loses-its-revocations.md)
- [A ticket made the ground draw a key that a neighbour could not follow](ticket-cuts-off-an-unraised-neighbour.md)
- [A relay's or the ground's pending key raised no alert, and `ticket-needed` never ended](alerts-about-keys-miss-or-never-end.md)
- [A ticket, a second restore or a lack of links stranded a site](ticket-or-restore-strands-a-site.md)
- [A rotation held up an outbox for 40 minutes of open links](rotation-holds-up-an-outbox.md)
- [A secret was shipped, logged, or could be guessed](secret-is-shipped-or-shown.md)
- [A ground at level 4 saved more secrets than 4.0 could bear](more-secrets-than-4.0-takes.md)
- [Three defaults left a way in](unsafe-defaults.md)
- [A stolen agent could not be revoked, once its place had been under an earlier issuer](agent-cannot-be-revoked-twice.md)
- [Controllers that were all installed again after a rotation were cut off for ten minutes](reinstalled-controllers-have-no-keepers.md)
- [Three more ways in which a custom hook lost work](second-instances-of-custom-hooks.md)
- [An urgent rollback waited ten minutes behind another app's archive](bulk-release-fills-a-machine.md)
- [A controller stored seven releases under a quota of four](controller-passes-its-quota.md)
- [Deploys were turned away, since patches that had arrived filled the ground](delivered-patches-fill-the-ground.md)
- [A patch between archives of many members killed a controller at each start](patch-ends-its-process.md)
- [On a disk over nine tenths full, an upload was not passed on](upload-not-passed-on.md)
- [A crashed app with whole files stayed down, for one flipped bit in its manifest](restart-needs-its-manifest.md)
- [A spare tree kept an outbox's file waiting, and took an app's last inodes](spare-tree-holds-room.md)
- [A watch of urgent rows gave no cursor](urgent-watch-had-no-cursor.md)
- [A path's bytes changed, and its time did not](hard-link-keeps-an-old-time.md)
- [Readers of urgent rows held up urgent commands](urgent-readers-held-up-commands.md)
- [A carrier passed a budget that had been lowered](lowered-budget-was-passed.md)
- [A swift patch cost an urgent fix its window](swift-patch-cost-a-window.md)
- [A hotfix lost writes if its store's path was written with `$(HOME)`](hotfix-moved-a-store-under-home.md)
