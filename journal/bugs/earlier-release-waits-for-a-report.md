# A return to an earlier release waited for a report

**Found by** a tester of the core, on real processes, with a cluster that heard the ground and was not heard. In each case the cluster said that the release had not all arrived, for as long as no report came back.

| When | Cause | Fix | Test |
|---|---|---|---|
| The last report listed the release, later deploys had let it go, and a rollback or a deploy asked for it again | The planner took every listed release that an intent names for held, and sent nothing. Other apps' first installs could draw on it too | `Pair.Stays` leaves out a release that one unreported intent lets go and a later one wants. The one that ran at the report stays, since the patches start from it | `TestAReleaseThatWasLetGoSinceTheReportIsNotTakenForHeld` |
| The same for the one that ran at the report, once the patches had come to start from another, such as a staged release. A random run of the tester's showed it after the fix above | Nothing had the cluster keep it any longer | The planner notes when that happens, and then takes it for gone. So does a replica that has just started, and cannot know | `TestARecalledReleaseIsHeldOnlyIfThePatchesKeptStartingFromIt` |
| The release that was asked for again had been the patches' start, and was rebuilt from the one that ran at the report | That one had long been let go | It is no base either, while a release is recalled | `TestARecalledReleaseIsNotBuiltFromOneThatThePatchesHaveLeft` |
| A required return to an older release, then a removal. The first fix above brought this in for a new release after them, as its second tester found | A removal counted as letting everything go, though it keeps the required one. And nothing was noted as let go while no patch was shipped | Its list counts, and so does an empty path once it is settled | `TestARemovalKeepsTheRequiredReleaseThatItFollows`, `TestAReleaseThatWasLetGoWhileNothingWasShippedIsSentAgain` |
| Two removals were unreported, with a required deploy between them. The same run showed it | Only the last removal counted, and that waits for the required deploy, so what the first had deleted was taken for held again | The first one counts | `TestASecondRemovalDoesNotBringBackWhatTheFirstDeleted` |
| The patch that installs it had been delivered and reported, then recalled, and was wanted again. The tester of these fixes had that story | The ground and the relay still believed the cluster's last inventory, though it deletes what is recalled | They forget that it has a patch when they recall it, and again when it returns, since an inventory may have crossed the recall | `TestAPatchThatWasRecalledIsSentAgainToAClusterThatIsNotHeard` |
| The release lay before an unreported required one in the chain of patches | Only the required one's step was marked as a goal, so the cluster took the other for a passing step that it need not build again | Its own step is a goal too | `TestAReleaseFromBeforeARequiredOneIsAGoalAgain` |

**Cost.** A cluster that gets those intents together never deletes the release, and is sent a patch that it does not need. One that missed a recall may be sent the pieces again, until its next inventory.

**What is left.** If the cluster's last inventory crossed the recall and the relay then restarts, the relay believes that inventory again, and sends nothing until the next. `TestKnownBugARestartedRelayTakesARecalledPatchForDelivered` shows it. Forgetting at the recall and at the return were both tried, as above, but a restart loses the note of the recall. Not tried: having the ground's shipment say since when each patch has been wanted, so that any node can discount an older inventory.
