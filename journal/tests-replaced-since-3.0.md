# Tests that were replaced since 3.0

A wrong test may be replaced only by one as strict, checked by someone else. This is that check of each change since ab0cebf to an existing test, checker, saved case, workload or promise. The reader was a model that wrote none of them. Verdicts are by reading, unless a test is named as proof. The reader's own four changes have had no second reader. `scenarios` is unchanged.

## Tightened

| Change | Verdict |
|---|---|
| `usage`: a replica may start empty after a purge | Right, since the old rule demanded purged data back. But it also excused a dump from between the purge and the next start, and nothing forbade loading a purged one. Both are now findings, unless a clock was wrong or the cluster may have lost its record. Planted in `TestAPurgeBarsTheDumpsBeforeItAndExcusesNoOther` |
| `score`: a rollback may pass over a deploy that waited under the crew's hold | Right by the present manual. But any unknown generation in the answer stood for the preinstalled one, and a hold counted that ended before the deploy could arrive. Neither does now. Planted in `TestARollbackMayPassOverOnlyWhatAHoldKeptFromBeginning`. It allows the passing, and does not demand it |
| `test/faults`: the operator runs `keys resume`, and secrets may be refused until then | Right by the present manual. But the excuse began with the time whose changes could be lost, and now begins at the disaster. Tried on planted calls, not in a fault run. The run no longer tries a lasting suspension |
| The promise that old code gets no new Files | It came to cover more Files, but gained exceptions that 3.0 did not have for the newest. The words of 3.0 are back for those. In the cluster's test rig, both releases kept them with the controllers wiped before a rollback, after it, or both |

The other edits to the promises narrow or delete exceptions.

## The lab

| Change | Verdict |
|---|---|
| `usage`: `nobodyKnows` needs an old disk | Stricter, and planted both ways |
| `sim`: the administrator runs `keys resume` | As narrow as its cause: one refusal, of a secret, after a vouching. The deploy must still arrive. The old workload was right for 3.0, which has no such step, so this is a cost of the fix. These runs would miss a suspension that never ends by itself |
| `sim`: a purge spares the files that wait in an outbox | Stricter: they must come home |
| `sim`: a fetched file is made part by part, and a crate is dated by its files | As strict |
| `sim`: a restore's write outlives its agent | As strict. It is made again only for a command that survived and had not synced, and it can still be lost with the power |
| `standin` unguards intents | As strict: a real cluster does so |
| `stage`: `site restored` may find no state | As strict. That was no error in 3.0, and other errors still count |
| Seed 22001445, and `TestAFileThatIsHandedOverAgainCountsOnceTowardsKeep` | Stricter: unchanged, and now they must pass |
| Seeds 77000562, 77000968 and 77001506 | New, and expected to fail. No checker excuses them |

## Other tests

| Test | Verdict |
|---|---|
| `TestRollbackAndCancelAgreeWithANaiveModel` | The old histories are all still drawn. Its excuse for a refusal now covers an inherited hold, and still needs a failure that was left in place. Reverting there broke the rule of 3.0 that older code starts on no further machine |
| `TestWhatARollbackOrACancellationReturnsTo`, `TestACancellationSaysWhatElseItUndoes` | As strict. One row of each demanded a guess, which was an exception to the promises |
| `TestNoReleaseIsChosenPastAGenerationThatWasLost` | As strict. Two rows let old code follow a lost migration. A new row keeps it from refusing always |
| `TestAWaiverEndsNoPauseThatWasLost` | As strict: nothing is sent, so the pause stands. The added pause was a known issue |
| `TestThePreviousReleaseFindsNoAppInAnIntentForARaisedSite` | Stricter for a raised site, and it checks the other level too |
| `TestClustersSharePatchesOnlyThroughReleasesThatEachWasDeployed`, and six tests of sending ahead | As strict. They demanded that a site build a release that was never deployed to it. The quota and both bounds are checked. The count of 25 builds is gone, as a cost of the fix |
| `TestAFileReplacesOnlyWhatItCovers` | Stricter. One row had next week's plan make a paid link free today |
| `TestAPartialBackupReplacesOnlyOneThatHasNothingThatItLacks` | As strict. The plain name went against the manual of 3.0 |
| `TestWhatARemovalWouldDoInKubernetes` | As strict. It had a plain removal delete data |
| `TestPruneRemovesOnlyWhatItsDirectoryDropped` | Stricter: a refusal, and then the old demand with `--set` |
| `TestAMeterCountsOnlyWhatRoseInItsWindow` | As strict. Two rows had a rate of 0 where PromQL has none, or NaN |
| `TestAClusterClaimsNoLevelWhileAControllerHasYetToGoBack` | Stricter. It awaited `removed` while the upgrade still ran |
| `TestTheStandbyOfOneControllerKeepsWhatMayStartAndNoMore` | As strict. A revert may start the earlier release, which must go one deploy later |
| `TestAReplicaThatKeepsCrashingCostsTheKeepersNoMoreRecords` | Looser, as a cost of noticing younger images: four records in 20 minutes, where there were none. A record for each crash still fails it |
| `TestKnownBugADiskThatGoesBackByAMinuteIsNamed` | Stricter: it was half an hour, and six minutes must now be noticed |
| `TestCodeOnProbationKeepsItsModelWhenAThirdAppFailsTheNextCommit` | Stricter: it must now pass |
| `TestARestoreThatKeepsFailingSaysWhyAndWaitsForAPerson` | As strict. It left half a restore where `data adopt` would start on it |
| `TestARestoreOutlivesItsAgentAndHalfOfOneIsNeverServed` | The same demands, once the agent is back. `TestARestoreThatEndedWithNoAgentThereIsNotTakenForWhole` has the other order |
| The tests of PostgreSQL's return, of a full outbox, of the changelog's steps and of receivers' limits | Stricter: more is asked of each |
| Rigs and tables in `cluster`, `ground`, `contact`, `message`, `boxdir`, `forward` and `kubernetes` | They follow new signatures, or gain rows. No expectation changed |

## A further reading

Another reader checked those tightenings, `found_none` in the fault run, and the helper `isHeldUp`, and accepted each. These gaps remain:

- After a start on a full disk, `found_none` misses a loss that leaves the same oldest file.
- `surelyPurged` needs a look that shows the removal, so it misses a purge that arrives with the next deploy. Any skew of a controller's clock turns it off.
- No rule demands that secrets be suspended after a restore, or that this ends by itself.

## Since 1b64f1cb

Another model, which wrote none of these changes, read their diffs. No seed or time limit of a fault test has changed.

### Put back

| Change | Verdict |
|---|---|
| "None depends on a clock" gained an exception for an open bug | A weaker promise. Its words are back, and the bug is a known issue |
| The promise that old code gets no new Files excepted a lost log, for the newest too | Weaker, and needlessly so: `TestOldCodeGetsNoLaterFilesAfterALostLog` passes. That exception is gone |
| Known issues that were deleted after a partial fix or a warning | What is left of each is listed again, with no test yet: a retired replica's twin, a replaced first computer, a chart's empty address, a restore without root, `export ground`, an old directory below level 3, a site that only calls out, and a repeated deploy. So is what the fix of a lifted hold leaves |

### Tests and checkers

| Change | Verdict |
|---|---|
| `score` and `usage` excuse no older start after an override, on a cut-off machine, or after a loss at both ends. Their other excuses are narrowed | Stricter |
| Both let an app wait for a deploy after a loss at both ends, so seeds 17 and 92 pass | Looser on availability and delivery, as the cost of keeping Ordered. It needs a rebuilt record, no report between, and the ground's request for a deploy. The ground itself says whether its vouching may have lost commands, so needless doubt would pass |
| `score` allows a wait after an override, and after a lone voter restarts without its standby | Looser likewise, until the ground can have answered. Seed 77000562 passes by this allowance, and not by a fix |
| Seed 50005470 is now expected to fail | A deleted excuse had hidden its bug, which is listed. But any finding would have passed, even the surviving purged data that it was saved for. Now only the known one does |
| `usage`: a required generation with a hook may wait for a decision after a new epoch | As the manual says, and narrower than at 1b64f1cb |
| Tests give `--start-anyway` or `--switched-off` | The same demands, and new tests have the defaults. But neither the simulator nor the fault run gives `--start-anyway` |
| `TestCrashedInstanceRestartsWithNoControllerInReach`, `TestRestartWithNoControllerChecksItsFilesAfterItsWait`, `TestOneControllerNeedsNoOtherComputerAfterAPowerCut`, `TestASiteOfTwoComputersGoesOnWithEither` | Easier faults. Each demanded a start that could break Ordered, and new tests demand the wait. So one of two computers no longer recovers from a power cut with no link and no person |
| `TestAFirstDeployDuringALossOfKeepersLosesDataOnlyIfAMachineMayHave` | Looser on false alarms, as the cost of ending a silent loss. It demands that very alert, and silence if no machine restarted |
| `TestAPurgeKeepsItsDateThroughALossOfEveryDisk`, and the expected failures that must now pass | Stricter |
| `sim`: the operator runs `keys resume` when a restored ground doubts a quota | As narrow as that refusal. The deploy must still arrive |
| `test/faults`: replicas are judged after lost disks, doubts last longer, a logbook's gap needs a cause, and 3.0 is upgraded | Stricter, and a cut-off machine's older restart is no longer excused. A twin on a machine with a fault still is, so the run would miss that bug's return |
| `taken-comes-home-whole` accepts a file as the run flipped it | Right for the app's own folder, and only those bytes pass. It goes by name, so it would also accept a flipped copy of that name elsewhere. That this explains the two earlier failures is inferred |
| Signals check whose process id they have, tests that lack root fail in CI, and CI runs fewer packages at once | The same demands, or more, under less load |

### Bugs that are given up

| Entry | Verdict |
|---|---|
| [A site put back whole](bugs/site-put-back-starts-what-it-knew.md), [a recent image](bugs/recent-image-raises-no-data-lost.md), [two old ground disks](bugs/two-old-ground-disks-reuse-a-number.md), [a generation that was only saved](bugs/lost-disks-bar-what-was-only-saved.md), [an alert from after the backup](bugs/an-alert-from-after-the-backup-never-ends.md), [an image in an argument](bugs/kubernetes-image-in-an-argument.md) | Accepted |
| [A start after a freeze](bugs/start-after-a-freeze.md) | Accepted, since a cluster must act by itself. A hook on a silent machine does take that wait |
| [The runtimes' six](bugs/runtimes-cannot-tell.md) | The histories look the same in each. For the file of mode 0600 a person is there to be asked, and the entry names no promise that a refusal would break |
| [A revoked site's reports](bugs/a-restored-ground-believes-a-revoked-site.md) | Not shown. The histories look the same, but status may be unknown after a restore. Waiting for another site, or for `keys resume`, would cost only time |
| [The quota after a restore](bugs/quota-after-a-restore.md) | A real attempt, but a trade and no proof. The promise allows a refusal, and `keys resume` ends that with no round trip |
| [A fix of unknown base](bugs/fix-of-unknown-base.md) | Not shown. The histories look the same, but a refusal that asks for `--built-on` needs no round trip, and breaks no promise |
| [A return to a retired machine](bugs/unreported-data-is-lost-in-silence.md) | Not shown. The histories look the same, but the entry names only a test that demands the start. A replica waits for a person in other such doubts |
| [Power cuts and probation](bugs/power-cuts-pass-three-replicas.md) | Shown only where no spell of power outlasts the release's instances. A site that stays up could ask for more than an hour. For two replicas, a test's bound on time stopped the fix, though the promise lets a fault make a probation later |

## From 3a61b8c0 to 8b2e209e

Another model, which wrote none of these changes, read their diffs. `test/faults` is unchanged. The four new allowances have saved seeds, but no planted case shows where each ends.

| Change | Verdict |
|---|---|
| Seed 50005470 may fail only by its known finding | Stricter. Surviving purged data has other words, and fails it |
| `sim`: the cluster's own note counts as asking for a deploy | The witness missed a true status. It needs a floor above the newest generation, and the other conditions stand. So the allowance for a loss at both ends covers more runs, and a needlessly high floor would pass there |
| `score`: a later wave is not due while its canary awaits a deploy | The checker was wrong: it demanded what `checkWaves` forbids. Only a generation that never began is spared. It would also spare one that had been promoted by hand |
| `usage`: failing runs begin a new look | As strict. The rule on waves already read them |
| `usage`: a deploy that inherits `onFailure: hold` need not revert | The checker was wrong by the manual. The allowance ends with a success, or any command that is no deploy |
| `usage`: no scheduled run is due while a needed service is down | The checker was wrong, and the allowance is narrower than the manual's |
| `TestAnExcuseCoversOnlyWhatThePromisesAllow` | Stricter: the loss that two rows excused must now be found. The row on restores still tries both ways |
| `TestSeedsDrawEveryKeyAndEveryFlag` exempts `SwitchedOff` | Right: it is true only of a dead machine, and two players set it. Every earlier field is still demanded. Nothing demands that a seed reach those players |
| `knownbug.ShowsIf` | The same logic |
| `TestConsoleNamesTheDataThatARetirementGivesUp` ticks the new box | The same demands |
| Seed 41900589 | New, listed, and expected to fail. It has one finding, the known one, but any would pass |

The product's changes were read too, as of 8b2e209e:

- Since b086620e, a second plain retirement of a cut-off machine acts as `--switched-off`, and its stateful replica runs twice. `Report.DataOn` leaves out retired machines, so the mark is cleared. The cluster's test rig shows it for the ground and the crew, and not with the earlier `crew.go` and `requests.go`.
- An override by the command of 3.0 acts as `--start-anyway`. The changelog says so, but the promises and known issues do not.

## Since 89c06d9e

Another model, which wrote none of these changes, read their diffs up to 66cc4e5b, and those of 7cfdf1c8 and 8d7cbbc2. Verdicts are by reading, unless they name a run.

### Weaker

| Change | Verdict |
|---|---|
| `sim`: an image need not be noticed if it was taken after `site restored`, before the site led again | Narrow, and such a site waits for the ground. But the promises give `cluster-went-back` no exception. Run with the old rule, seed 52000080 has that one finding. The allowance has since been taken out, and the seed is listed and expected to fail |
| `sim`: the operator names a fix's base when asked | It names the true base, and no checker changed. But it answers every such refusal, so a needless one would pass. Only `TestAFixIsRefusedOnlyIfNothingTellsItsBase` bounds them |
| `score`: a budget starts again if a relay and a site's only controller are wiped at once | Looser, and right: the manual of 3.0 says so. Planted both ways. It allows a whole second budget, however little of the first was spent |
| `score`: a declaration may be done before the last keeper's second to rejoin | Looser by that second, and right. The rule is the same, and is planted both ways |
| Five tests of forgotten homes give `data adopt` | Looser on availability, as the recorded cost of ending a start on old data. Their assertions stand, and four also demand the wait |
| `TestOnlyRunningTimeCountsWhateverHappensToTheLeaders` cuts the power of one replica, not two | An easier workload, and rightly: its bound demanded the bug. `TestPowerCutsPassNoReleaseThroughALongProbation` holds two replicas to a minute, though only after short cuts |
| The outbox's drawn histories | Three more rules, but a thinner workload for the first three: two histories in five lose no disk. The earlier 300 were run against the new code, and pass, but are not kept |
| The test of a lifted hold that an old intent brings back | It now accepts the hold for one round trip, and demands its end. Right, since a hold that stands looks the same |
| The test of a missed window that a new plan drops | Stricter at level 3. Below that the bug stays, with an entry and no test |

### As strict, or stricter

| Change | Verdict |
|---|---|
| `giveRemote`, and `PR_SET_DUMPABLE` in the test of syncs | As strict. Git must still succeed, and the same syncs are demanded |
| `test/faults`: a twin needs an operator's word as well as a fault | Stricter, and planted |
| Seeds 1109 and 7700233, and the other expected failures that must now pass | Stricter. Three have new histories, and demand more: a migration that the next commit frees, a retirement before a loss, and a displaced release. The two seeds are expected to fail again, since [their fix was undone](bugs/restore-waits-for-a-dead-controller.md) |
| An undone required migration runs unless it is waived | The old test demanded what Ordered forbids. The new one tries both ways |
| `TestGoingBackRemovesNoAppWhoseRemovalStillWaited` allows a later pruning | As strict. The return is still demanded, and a cluster's test shows that the app stays while it is needed |
| An epoch bounds every box, and need not mark each | As strict on data: such a box waits |
| A restore without a dead controller is tried at level 3 | Stricter. It also demands the right file |
| `TestAFailedTrysVolumeDoesNotReturnWhenItsPathIsEmptied` writes no file | As strict. It failed when run with its fix taken out |
| The restore of Postgres waits for a dump that has the rows | The same demand, without a race |
| `TestAnAppIsNotGivenAnEmptyAddressForAChart` demands a refusal | Stricter |
| The alerter's `deliver` plays four hours through a ledger | The same lists. It no longer demands an empty queue, which took the dropping that was the bug |
| Seeds 7809 and 7836 | New, listed, and expected to fail. Any finding would pass |
| The test of a proxy's password is deleted | No bug: 3.0 refuses that file too, and a test holds that |

### Promises, and bugs that are given up

These were left by a fix, and only the moved volume is among the known issues, with a test that is expected to fail:

- [A repeated request id](bugs/a-repeated-deploy-differs-after-a-relabelling.md) is still refused after a relabelling, below level 3.
- [Reverted code](bugs/reverted-code-misses-its-waiting-files.md) still misses Files that pass the quota, or are paused, staged or tied.
- Release 3.0 still allows [a mixture of overrides](bugs/a-signature-covered-a-mixture-of-overrides.md), starts [a pruned release](bugs/an-undo-brings-back-a-pruned-release.md), and cannot start [a container whose volume has moved](bugs/moved-volume-is-empty-under-three.md).

The request id, the reverted code, the mixture, the pruned release and the missed window have since gained an entry and a test each.

The manual's words on overlapping runs, clocks, lost Files and the quota are looser too, but only repeat exceptions that it had elsewhere. A new exception, for a clock that was under an hour fast, has since become an entry with a test.

| Entry | Verdict |
|---|---|
| [A merge](bugs/a-merge-silently-kept-a-deleted-pass.md), [a silent machine](bugs/few-keepers-restart-nothing-unasked.md), [a return after an image](bugs/unreported-data-is-lost-in-silence.md), [endless power cuts](bugs/power-cuts-pass-three-replicas.md), [mode 0600](bugs/runtimes-cannot-tell.md) | Accepted. The histories look the same, and each entry says what a wait or a refusal would break |
| [A revoked site's reports](bugs/a-restored-ground-believes-a-revoked-site.md), [the quota after a restore](bugs/quota-after-a-restore.md) | Real attempts, undone because they stopped procedures of 3.0. Trades, and no proofs |
| [`app-missing` under a hold](suspicions-edges.md), [a move to a new relay](suspicions-ground.md) | Accepted as no bugs, the first by reading and the second by its author's four runs. Neither gained a test |
| [Eight entries on access](suspicions-edges.md) | Shown for base64, the one-way link and the revoked token. The other five were not attempted, since each needs a feature or breaks 3.0 |
| [A dropped volume and a purged outbox under 3.0](bugs/moved-volume-is-empty-under-three.md), [a late disk](bugs/restore-without-root-writes-to-a-late-disk.md), [commits from 3.0](bugs/commits-from-three-mix-their-files.md), [a new key](bugs/new-key-drops-notices-under-way.md), [a reinstalled site](bugs/a-spec-on-its-way-reaches-a-reinstalled-site.md) | Open, and not given up: each has a fix left to try |
