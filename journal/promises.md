# The promises, and what checks each

One row for each thing that the brief or the manual says will hold. [The fault run](../test/faults/README.md) reads these tables: a row that begins with "Rule" names its rules in `rules.py`, and after "in" the profiles where alone they count for it. Any other row is printed as `left to tests`, and must name a Go test. `TestEachPromiseHasARuleOrATestThatExists` checks the names. Where a row has both, the rule may judge only part of the promise. [fault-runs.md](fault-runs.md) has the results. Figures of speed are left out. Where the manual is weaker than the brief, the brief counts.

## From the brief

| | Promise | Checked by |
|---|---|---|
| P1 | What got a generation number stays, with its release, whatever crashes | Rules `saved-is-kept`, `releases-are-kept`. The soak, on the real clock |
| P2 | The number is given only after two ground replicas have synced | `TestSecureNeedsTwoReplicasAndWaitsForNoThird`, `TestOldDiskCannotOutvoteASavedCommand`, `TestDrawnSeedsKeepThePromises`, whose crashes drop unsynced writes. A killed process does not |
| P3 | An app's generations take effect in rising order on each cluster | Rules `order-on-machine`, `order-in-cluster` |
| P4 | No generation has its effect twice | Rule `hook-once` |
| P5 | What starts has exactly the files that were submitted | Rules `files-whole`, `right-release`, `no-older-release` |
| P6 | After a failure, the last good release runs | Rule `last-good-stays` |
| P7 | Each row of status has a generation, and the time of its observation | Rule `status-time` |
| P8 | That generation never falls | Rules `status-forward`, `watch-forward` |
| P9 | All that is saved arrives in the end, and has an outcome | Rules `converges`, `has-outcome`, `purge-is-done` |
| P10 | A quota refuses at submission, and bounds the disk | Rules `quota-refuses`, `quota-bytes` |
| P11 | Neither a command nor a rollout needs a round trip | Rule `no-round-trip` |
| P12 | A cluster recovers, and applies what it has, with no ground | Rule `heals-alone` |
| P13 | A relay keeps what it took until the next hop has it | Rule `relay-keeps-custody` |
| P14 | An urgent rollback passes a full relay, which keeps to its storage | Rules `urgent-passes`, `relay-bytes` |
| P15 | Lost acknowledgements on a far link set off no flood of repeats | Rule `no-storm` |
| P16 | Reports of 8,000 machines leave room on a 256 kbit/s link | `TestReportAndIntentAreSmall` bounds one report. Only `lab sim status-flood` has the whole fleet |

## Safety and durability

| | Promise | Checked by |
|---|---|---|
| P17 | One request id has one answer | Rule `one-answer` |
| P18 | Numbers rise, and none is given twice, even after a restore | Rule `one-number` |
| P19 | Only what was saved runs or is shown; refusals and dry runs leave nothing | Rule `nothing-invented` |
| P20 | All of a submission's targets get it, or none | Rule `all-targets` |
| P21 | `--if-generation` saves only on top of that generation | Rule `if-generation` |
| P22 | A sound deploy that fits is saved, and so is any removal | Rule `sound-is-saved` |
| P23 | Only an operator's waiver passes a required generation | Rule `required-runs` |
| P24 | The hook comes before the release's instances | Rule `hook-first` |
| P25 | Only a purge whose time has come deletes an app's data | Rule `data-is-kept` |
| P26 | `--at` holds a generation until its time | Rule `staged-waits` |
| P27 | A wave waits for the success of those before it | Rules `wave-waits`, `failing-job-opens-no-wave` |
| P28 | The crew's hold keeps generations from beginning | Rules `hold-holds`, `hold-stops-restarts` |
| P29 | A rollback does not return to a known failure | Rule `rollback-passes-failed` |
| P30 | A one-off request is carried out once, and no later one displaces it | Rule `restart-is-done-once` |
| P31 | No more than `maxUnavailable` replicas are replaced together | Rule `one-replica-at-a-time`. `TestADrainDuringARestartKeepsMaxUnavailable` |
| P32 | A stateful replica moves only when its machine is retired | Rule `stateful-stays` |
| P33 | Cut or altered media and backups are refused | Rule `altered-is-refused` |
| P34 | One faulty replica does not silence the ground | Rule `ground-answers` |
| P35 | No command hangs | Rule `no-hang` |
| P36 | No node crashes, whatever is on its disk | Rule `no-exit` |
| P37 | A bad request gets a refusal, and costs others nothing | Rule `odd-input` |
| P38 | Wrong clocks affect only reported times and `--at` | Rules `saved-is-kept`, `order-in-cluster`, `hook-once`, `converges`, `status-forward` in `clocks`. `TestWrongClocksChangeNothing` |
| P39 | Windows that are missed or late only delay | Rule `converges` in `paths`. `TestADeadStretchInEveryWindowStopsNothing` |
| P40 | An app's child processes end with it | Rule `workers-end-too`. `TestWorkersEndWithALeaderThatDiedUnwatched` |
| P41 | A failed container or Kubernetes rollout is undone, and takes nothing else with it | `TestFailedRolloutReturnsToTheLastGoodReleaseUnderItsOwnNumber`, `TestABadImageIsHeldAgainstTheRelease`, `TestWritesBeforeAFaultAreUndone` |

## True views

| | Promise | Checked by |
|---|---|---|
| P42 | Any replica's answer includes all that was saved before the question | Rule `read-is-current` |
| P43 | Status names the release that really ran | Rule `status-release` |
| P44 | It never counts more healthy instances than there were | Rule `status-health` |
| P45 | In the end, what runs is what is shown, one replica to a machine | Rule `end-matches` |
| P46 | History's outcomes are true | Rule `history-true` |
| P47 | A dead app is not called running | `TestACrashLoopIsReportedWithItsCauseAndLastLine`. Case `dead-app-is-not-running` |
| P48 | Status marks a late report, and gives the cause of a failure or a wait | Case `crash-loop-shows-its-cause`. `TestASilentClusterIsShownOverdue`, `TestConsoleMarksOverdueReports` |
| P49 | The console agrees with the API, and shows when it is out of date | `TestConsoleAndStatusAgreeOnFailingJobsAndWaitingApps`, `TestConsoleShowsEachReplicaAndALostMajority` |

## Security

| | Promise | Checked by |
|---|---|---|
| P50 | Revoking a token is for good | Rule `revoked-stays-dead` |
| P51 | A token's role bounds what it does and sees | Rule `roles-hold` |
| P52 | Every change is in the audit log | Rule `change-is-audited` |
| P53 | So is every refusal of a known operator | Rule `refusal-is-audited` |
| P54 | A secret's value is in no relay, backup, node's log or answer | Rule `secret-is-hidden` |
| P55 | Each instance has the secrets of its own generation, and its own cluster's values | Rules `secret-arrives`, `values-are-its-own` |
| P56 | A relay cannot read an app's settings | Rule `relay-is-blind` |
| P57 | What a relay forges, alters, misdirects or replays has no effect | `TestARelayCannotForgeAlterOrRedirect`, `TestARelayCanAddBlocksButForgeNothing`, `TestALyingRelayCostsWavesOnlyTime` |
| P58 | An app can read neither its node's keys nor another app's files | Rule `apps-are-kept-apart`. `TestAppsReachNothingOfEachOthersOrTheNodes` |
| P59 | A key that was replaced is never trusted again | `TestAReplacedKeyReadsNothingNew`, `TestALaterCharterBringsBackNoRetiredSiteOrReplacedKey`. Case `restore-keeps-replaced-keys-out` |
| P60 | One site's keys and data are refused at another | Rule `misdirected-is-refused`. `TestKeysAndDataServeOnlyTheirOwnNode` |
| P610 | Once its revocation has arrived, the copy of a node's disk reads nothing new, and is not believed | Rule `stolen-disk-is-shut-out`. `TestTheCopyOfARevokedControllerReadsNothingNewAndIsNotBelieved` |
| P611 | A node joins with a ticket alone, and any site's key changes with no visit | Rules `ticket-brings-secrets`, `rotation-draws-a-key`. `TestASiteJoinsWithNoRootKeyAndASpareWithNoLink`, `TestASilentSiteIsRotatedOverALinkThatWorksOneWay` |
| P61 | What can take over a machine needs `--privileged`, and sign-on gives a group's roles | `TestRootContainersAndKubernetesAppsNeedAPermission`, `TestARollbackToAPrivilegedSpecNeedsThePermission`, `TestSingleSignOn` |

## Compatibility and limits

| | Promise | Checked by |
|---|---|---|
| P62 | A site shown as upgraded runs that program, on a wiped node too | Rule `program-matches` |
| P63 | No node goes back to an older upgrade | Rule `program-forward` |
| P64 | A node leaves a program that does not work, by itself | `TestAProgramThatHangsAfterItsTrialIsGivenUp`, `TestAProgramBelowItsSitesLevelFailsItsTrial` |
| P65 | Every release's data opens, and 25c844c's nodes work beside this version's | `TestAFleetOfTheFirstReleaseGoesOnOnceEveryProgramIsReplaced`, `TestThisVersionMixesWithTheReleasedOneInEveryRole` |
| P66 | A format that is too new is refused by name | `TestANewerFormatIsRefusedByItsNumber`, `TestAStoreThatANewerFormatHasOpenedIsRefused`, `TestDamagedAndNewerKeysAreRefused` |
| P67 | Any BPv7 node will do as a gateway | `TestARelayCanAddBlocksButForgeNothing`, `TestWiresharkAgrees`, `TestRFC9173Vectors`. Case `relay-that-rewrites-the-crc` |
| P68 | Packing does not change a release, and a patch rebuilds it exactly | Rules `packing-changes-nothing`, `files-whole`. `TestTheSameFilesGiveTheSameID`, `TestAnyTwoReleasesRoundTrip` |
| P69 | ION's and HDTN's plans are read, and mistakes have a line | `TestEverySpellingGivesTheSamePlan`, `TestHDTNContactsMayOverlapAndHaveUnixTimes`, `TestMistakesNameTheirLine` |
| P70 | What passes a stated limit, or has an unsafe path, is refused with nothing saved | Rule `unsafe-is-refused`. `TestBadArtifactsAreRefused`, `TestNamesAndLinksMeetTheirLimitsAsTheyAreRead`, `TestAReleaseWithTooManyFilesIsRefused` |

## Added since 7496711

From the manual, the changelog, and the rules behind the bugs that were found in that release.

| | Promise | Checked by |
|---|---|---|
| P71 | A stateful replica runs once, on its own latest data or on none | Rules `replica-once`, `own-data` |
| P72 | A cancel removes only a first install, and a removal that is taken back in time removes nothing | Rule `regret-removes-nothing` |
| P73 | A leader that is up but cannot work holds nothing up | Rule `impaired-gives-way` |
| P74 | A job runs at most once for each generation and cluster | Rule `job-once` |
| P75 | Scheduled runs never overlap, and one makes up for those that were missed | Rule `runs-never-overlap`. The simulator's check `jobs` |
| P76 | A failed read is not damage. A store is set aside only on proof, and is kept | Rules `saved-is-kept`, `releases-are-kept`, `data-is-kept`, `hook-once`, `converges` in `errors`. `TestAScrubThatCannotReadCondemnsNothing` |
| P77 | A purge happens exactly once, and one that fails is shown as failed | Rules `purge-is-done`, `purge-is-not-repeated`. `TestPurgeThatFailsSaysSoAndBlocksNothing` |
| P78 | A cluster bears the loss of two keepers' disks, or of any number that come back empty, and keeps holds and retirements | Rules `order-in-cluster`, `hook-once`, `converges`, `hold-outlasts-lost-disks` in `amnesia` |
| P79 | A standby replaces a dead controller after five minutes, with no ground | Rules `order-in-cluster`, `job-once`, `converges` in `standbys`. That profile fails unless a standby took over. `TestAStandbyReplacesADeadControllerWithNoLink` |
| P80 | A second computer with a node's keys is kept out, and named | `TestASecondComputerWithANodesKeysIsKeptOutAndNamed`, `TestACopyOfAMachineIsKeptOutAndNamed` |
| P81 | `apply` leaves an unchanged app alone, and saves nothing if any file is wrong | Rules `apply-changes-once`, `wrong-file-saves-nothing` |
| P82 | `--prune` removes only what its directory applied, and keeps the data | Rule `prune-keeps-to-its-set` |
| P83 | `fetch` gives one machine's file as it was at one moment, and none from outside the app's data | Rule `fetch-is-whole`. The simulator's check `fetches` |
| P84 | Each alert is posted, signed, as it begins and ends, in order and at least once | Rules `alerts-are-posted`, `ends-are-posted`, `posts-are-signed-in-order` |
| P85 | A restart is answered only once its instances are healthy, or with the reason | Rule `restart-is-done-once` |
| P86 | A site of the release before upgrades over its links, can go back until it is raised, and is refused by name what it cannot read | Rule `nothing-is-stranded`. The tests that need `LODESTAR_RELEASED` |
| P87 | After a restore, tokens are suspended, and a ground at new addresses sends nothing | Rule `restore-suspends-tokens`. `TestADrillNeitherMovesTheGroundNorExports` |
| P88 | `fleet apply` retires a site only when told to, and never reuses its number | Rule `no-site-is-retired-unasked`. `TestARetiredSiteReturnsOnlyAsItself` |
| P89 | What the ground keeps for a silent cluster or a purged app is bounded, and a nearly full ground takes urgent deploys | `TestASilentClustersPileIsBoundedAndWhatMayRunStays`, `TestTheLastOfTheGroundsDiskIsForUrgentDeploys` |
| P90 | Releases cross an MTU of 1,280 bytes, and a metered link keeps to its plan | Rules `converges`, `files-whole`, `no-storm` in `paths`, `far`. `TestEverythingCrossesTheLeastMTU`, `TestAMeteredLinkKeepsToItsPlan` |
| P91 | A wave opens without the ground only on the earlier waves' success | `TestAGateOpensOnlyOnEveryCanarysTicket`, `TestACanaryThatAilsWithdrawsItsTicket` |
| P92 | A program gets its stop signal and grace period, a memory limit counts all its processes, and logs are bounded | Rule `stop-is-graceful`. `TestMemoryCountsWhatIsInUseAndAKillIsNamed`, `TestFloodIsBoundedAndItsDroppedLinesAreCounted` |
| P93 | Restarting an agent disturbs no app, and loses no hook's outcome | Rule `agent-restart-spares-apps`. Case `own-upgrade-spares-a-running-hook`. `TestInstancesOutliveTheAgentAndAreAdopted`, `TestHookOutlivesItsAgentButNotItsMachine` |
| P94 | The saved token goes only to the saved ground, and no text of an app's drives a terminal | Rule `text-drives-no-terminal`. Case `json-output-drives-no-terminal`. `TestALoginsTokenGoesToNoOtherGround`, `TestAnErrorCannotSteerTheTerminal` |
| P95 | A purge spares host volumes, and other owners' Kubernetes objects | Rule `purge-spares-volumes`. `TestRemoveLeavesAMountWholeAndNamesIt`, `TestAPurgeNamesAndSparesAClaimThatNoInventoryLists` |

## Added since 25c844c

From the changelog and the manual.

| | Promise | Checked by |
|---|---|---|
| P96 | A stateful replica starts without its data only on a person's word, or with the alert `data-lost` | Rule `loss-is-told`. `TestNoReplicaStartsOnOtherDataOrEmptyWithoutAWord` |
| P97 | It waits for that word only after a disk was lost, and either decision ends the wait | Rule `doubt-has-cause`. The profile `homes`. `TestEveryDoubtCanBeEndedByEitherDecision` |
| P98 | After a cluster has lost its disks, an old disk lifts no hold and repeats no restart | Rule `hold-outlasts-lost-disks`. `TestAnOldDiskWithUnreportedControlsLiftsNoLaterHold`, `TestAnOldDiskRepeatsNoRestartAfterEveryDiskWasLost` |
| P99 | A site that is put back from images says so, and catches up | Rules `going-back-is-told`, `site-comes-back` in `rewinds`. `TestASiteThatIsPutBackBeginsAnEpochSaysSoAndRunsNoHookAgain` |
| P100 | Retiring lost keepers ends the wait for them | `TestRetiringLostKeepersFromTheGroundEndsTheWait` |
| P101 | A canary that is down, crashing or failing its runs opens no wave | Rules `failing-job-opens-no-wave`, `crashing-canary-opens-no-wave`. `TestAnUnhealthyCanaryHaltsTheWavesWhateverIsTolerated`, `TestACanaryThatKeepsRelapsingHasNoTicketWhileItIsUp` |
| P102 | The last good release replaces a broken instance behind a stuck upgrade | `TestTheLastGoodReleaseReplacesWhatADisplacedUpgradeBroke` |
| P103 | Going back does not wait out `minHealthy` for each replica | `TestGoingBackDoesNotWaitOutMinHealthyBetweenReplicas` |
| P104 | Nothing starts without the address of what it `needs`, and an address outlasts its agent's restart | Rule `need-has-an-address`. `TestNothingStartsWithoutTheAddressOfWhatItNeeds`, `TestAnAddressOutlastsItsAgentsRestart` |
| P105 | Under `onSilence: wait`, a job does not run beside a silent run | `TestAJobMayChooseToWaitForTheMachineOfASilentRun` |
| P106 | A cancel starts nothing that a cluster has skipped | `TestRollbackAndCancelAgreeWithANaiveModel` |
| P107 | A waiver passes only what it names, and outlasts a loss | `TestAWaiverIsSentToJustItsClustersAndKeepsLaterRequirements`, `TestAWaiverOutlastsTheLostRemovalThatBroughtIt` |
| P108 | A purge costs no file that was asked for before it | Rule `purge-spares-a-fetch`. `TestAPurgeIsRefusedWhileAFileOfItsAppIsOnTheWay`, `TestAPurgeThatComesDueWaitsForAFileOnItsWay`, `TestAPurgeSparesTheFilesThatWereAskedForBeforeIt` |
| P109 | One commit is one release, from any checkout | Rule `apply-changes-once`. `TestOneCommitIsOneReleaseFromAnyCheckout` |
| P110 | A saved generation runs as it did when it was saved, whatever Lodestar is upgraded to | `TestASpecRunsAsItDidWhenItWasSaved`, `TestADeployIsReadInFullAtAnyLevelAndStaysUnchanged` |
| P111 | An upgrade that comes too early is turned back | `TestAnUpgradeThatComesTooEarlyIsTurnedBackAndNamesTheRemedy` |
| P112 | A dry run warns of the same as a submission | `TestWhatWillNotWorkIsSaidAlikeByADryRunAndASubmission` |
| P113 | An outage or a failure between reports raises an alert, and a sound restart none | `TestAReportRecallsEveryOutageAndNothingElse`, `TestAnOutageBetweenReportsIsAlertedOnce`, `TestAGenerationThatFailedBetweenReportsIsAlerted`, `TestARestartAlertsOnlyIfItGoesWrong` |
| P114 | An event that a webhook always refuses holds back no later alert | Rule `refused-event-is-passed`. `TestAnEventThatIsAlwaysRefusedHoldsBackNoLaterAlert` |
| P115 | No forecast is in the past | Rule `forecast-is-ahead`. `TestNoForecastIsInThePast` |
| P116 | Each of the crew's commands, and each refusal, has one audit entry | Rule `crew-is-audited-once`. `TestEachOfTheCrewsCommandsIsAuditedOnce`, `TestEachRefusedActionHasOneAuditEntryThatSaysWhatWasTried` |
| P117 | A row offers only the actions that its reader may take | `TestActionsFollowTheCallersRolesOnEachCluster` |
| P118 | A restore keeps the sites' newer plan, and a file replaces only the part that it covers | `TestARestoredGroundGetsTheNewerPlanBack`, `TestAFileReplacesOnlyWhatItCovers` |
| P119 | An IP link passes NAT and a change of address, sends a release once, and shares its bearer | Rule `nat-is-passed`. `TestAReleaseCrossesOnceWhateverTheShipsRouter`, `TestATransferGoesOnSoonAfterAChangeOfAddress`, `TestBulkYieldsToADownloadAndUrgentWorkCompetes` |
| P120 | A Kubernetes release that would take another's field is refused before any write, and one that is interrupted converges | `TestWhatIsRefusedBeforeTheFirstWrite`, `TestAPlanConvergesWhereverItIsInterrupted` |
| P121 | A Kubernetes removal waits for its `pre-delete` hook | `TestARemovalWaitsForItsHookUntilItIsAbandoned` |
| P122 | A stateful container's `HOME` is kept, or its deploy is refused | `TestAStatefulContainerWhoseHomeIsNotKeptMustChooseIt` |
| P123 | A secret is masked inside longer base64 | Rule `secret-is-masked-in-base64`. `TestASecretIsMaskedWhereverItLiesInLongerBase64` |
| P124 | Apps' control groups stay in the delegated subtree | `TestNothingIsWrittenOutsideADelegatedSubtree` |
| P125 | Urgent work takes the next bearer when one dies | Rule `urgent-fails-over` |
| P126 | A bearer's budget is never passed, whichever end crashes or loses a disk | Rule `budget-is-kept` |
| P240 | An app starts only with whole Files, and code is not given those of another commit | Rules `files-are-whole`, `files-match-their-code` |
| P127 | A change of the plan reaches each site that it concerns | Rule `nothing-is-stranded` |
| P128 | A deploy on probation opens no wave until it has run well for that long | Rule `probation-holds-the-wave`. `TestOnlyRunningTimeCountsWhateverHappensToTheLeaders` |
| P129 | An app's address outlasts that app's instances, and its user's agent | `TestAnAddressOutlastsItsServicesInstanceAndItsOwnAgent` |
| P130 | A hotfix is saved as two generations or none | Rule `hotfix-is-whole` |
| P131 | A hotfix never takes a cluster back to older code, nor runs the new release's command | Rules `hotfix-never-goes-back`, `hotfix-keeps-its-command` |
| P132 | A change is saved whole or not at all | Rule `change-is-whole` |
| P133 | No app of a change begins before what it needs has run | Rule `migration-comes-first` |
| P134 | A plain rollback works under any retention | Rule `rollback-outlasts-retention` |
| P400 | A replica with `restore` that loses its machine or its disk comes back on the last file that its cluster took, and never on half of one | Rules `restore-is-whole`, `restore-needs-nobody`. `TestPostgreSQLReturnsWithItsRowsAfterTheCrewRetiresItsMachineOutOfContact` |
| P135 | A ground with a standby is three again after it loses a computer, with no person | Rule `ground-heals`. `TestRandomReplacementsAreLinearizable` |
| P200 | Nothing begins on a cluster while it is frozen | Rule `freeze-is-kept` |
| P410 | Asking for contact time changes no plan, and applying what is granted takes no time away | Rules `asking-changes-nothing`, `grant-only-adds` |
| P411 | The ground adds a hotfix only to an urgent change of settings or a rollback, of an app that chose that | Rule `hotfix-was-chosen` |
| P230 | Two apps never hold one counted device | Rule `device-has-one-holder` |

## The logbook, sending ahead, mirrors, retention, builders and outboxes

| | Promise | Checked by |
|---|---|---|
| P201 | Each exit in the logbook happened, on that machine, and is there once | Rule `logbook-is-true` |
| P202 | Up to the time that it calls complete, each replica's logbook has every exit, or shows a gap. What the ground loses is sent again | Rules `logbook-is-complete`, `logbook-catches-up` |
| P625 | The lines that an app's file asks for come unasked, with no part of a secret, and none is counted twice | Rules `lines-come-home`, `lines-are-masked`, `lines-are-counted-once` |
| P626 | A noisy app's lines take at most half of the site's budget for them, whoever leads | Rule `lines-keep-their-budget` |
| P203 | What is sent ahead cannot be read on the cluster until it is deployed there | Rule `ahead-is-unreadable` |
| P204 | It takes no promised quota and no paid link | Rules `ahead-takes-no-quota`, `ahead-takes-no-bearer` |
| P590 | A build that is sent ahead never runs, and cannot be read, on a cluster that it was not deployed to | Rules `build-is-unreadable`, `build-never-runs` |
| P205 | A mirror that is cut off at any moment is whole, and restores all that was saved before its last update | Rules `mirror-is-whole`, `mirror-restores`, `saved-is-kept` in `mirrors`, `retention` |
| P206 | Retention keeps each release that a site runs | Rules `needed-release-stays`, `releases-are-kept` in `retention` |
| P207 | Every replica frees the space of a release that has ended | Rule `space-is-freed` |
| P208 | A webhook is sent only what passes its filters | Rule `webhook-filters-hold` |
| P209 | A builder that dies, hangs or has a damaged disk costs only time | Rules `files-whole`, `converges` in `builders` |
| P210 | A file that has left its outbox comes home whole | Rule `taken-comes-home-whole` |
| P259 | A carrier's hub keeps to its rate, and its bearers together to its budget | Rules `shared-rate-is-kept`, `shared-budget-is-kept` |
| P211 | It is listed once, by every replica, from then on | Rules `outbox-lists-once`, `home-stays-home` |

## Shared work, known layers, overload and slow disks

| | Promise | Checked by |
|---|---|---|
| P700 | Another computer checks each builder's patch, and a replica every urgent one | Rules `maker-is-not-checker`, `replica-checks-urgent` |
| P701 | A builder or a lending machine that dies, hangs or is wrong costs only time. No site rejects a patch for it | Rules `no-patch-is-rejected`, `files-whole`, `converges` in `sharing` |
| P758 | A patch's first parts may leave while it is made, but no site builds a release from it before all has passed the check. A death in between costs only time | Rules `applied-was-checked`, `no-patch-is-rejected`, `files-whole`, `converges` in `parts` |
| P702 | A machine is lent only what it may run, and nothing while it is drained | Rule `lender-may-see` |
| P703 | It decodes at the lowest priority | Rule `decoder-yields` |
| P704 | `deploy` pulls no layer that one of the app's last twelve releases has, if retention keeps it | Rule `known-layer-stays` |
| P705 | An image has the files of its layers, whichever were known or written as differences | Rule `image-is-whole` |
| P790 | What a container has written in a volume with no host outlasts upgrades, reverts, rollbacks, power cuts and the loss of its controllers' disks | Rules `volume-is-kept`, `volume-is-served` |
| P706 | An overloaded replica answers `unavailable` with `Retry-After`, and saves nothing that it turns away | Rules `overload-says-when`, `overload-tells-true` |
| P707 | Urgent submissions, rollbacks and pauses always pass it, and the commands ask again | Rules `urgent-is-admitted`, `command-asks-again` |
| P708 | A slow disk delays only large releases | Rules `urgent-is-saved-promptly`, `urgent-passes`, `ground-answers`, `files-whole`, `converges` in `heavy` |

## Older programs, losses, commits, repeating plans and samples

| | Promise | Checked by |
|---|---|---|
| P800 | At level 4, a node that is reinstalled from the package of 2.0, 3.0 or 3.1 starts no app until it has repeated its upgrade. Its site then works again | Rules `older-program-only-upgrades`, `nothing-is-stranded`, `site-comes-back` in `released` |
| P801 | No site is said to have gone back unless one of its disks did | Rule `went-back-has-cause` |
| P802 | A generation whose outcome was lost is `unknown`, never `superseded` | Rule `unreported-is-unknown` |
| P803 | Nothing is added to a change later, and what it leaves running does not depend on when reports arrive | Rules `change-is-fixed`, `commit-runs-whatever-the-delay` |
| P804 | An app that a commit only takes along runs no hook again | Rule `repeat-runs-no-hook` |
| P805 | A plan that repeats has its passes in every period, and a metered link keeps to them | Rule `passes-repeat` |
| P806 | Samples keep to their budget, take no metered link, and all come when they are asked for | Rules `samples-keep-their-budget`, `logbook-takes-no-metered-link`, `detail-comes-when-asked` |

## Promised by the manual, and judged by no rule

| | Promise | Checked by |
|---|---|---|
| P810 | A probation's fallback is kept, by a newer generation and through the loss of every disk | `TestANewerGenerationInheritsTheFallback`, `TestAClusterThatLosesItsDisksOnProbationIsSentItsFallback` |
| P811 | No app of a group begins before the others have arrived | `TestAfterALossAMemberStillWaitsForItsGroupToArrive` |
| P812 | A full outbox takes no more, and drops nothing | `TestAFullOutboxDropsNothingAndIsEmptiedByCarriedMedia` |
| P813 | A revocation outlasts a restore, and a stolen ground makes no member and opens no secret | `TestSitesKeepRevocationsAndGiveThemBackToARestoredGround`, `TestAStolenGroundMakesNoMemberOfASitesLAN`, `TestAStolenGroundIsHandedNoKeyThatOpensSecrets` |
| P814 | On a carrier, urgent work passes other sites', no site starves, and a small budget brings whole releases | `TestUrgentAndSmallWorkPassOtherSitesOnACarrier`, `TestBulkGoesOnWhileOtherSitesFillItsCarrier`, `TestACarriersBudgetIsKeptThroughFaultsAndGoesToWholeReleases` |
| P815 | One signature covers each cluster's own values, and no mixture of them | `TestOneSignedFileGivesEachClusterItsOwnValues`, `TestATreeCoversEachClustersValuesAndNoMixture` |
| P816 | A Compose file converts whole | `TestTheExampleStackConvertsWholeWithASecretForEachShip` |
| P817 | A patch's parts outlive the ground's leader | `TestLostPartsAreSentAgainThoughLeadersKeepChanging` |
