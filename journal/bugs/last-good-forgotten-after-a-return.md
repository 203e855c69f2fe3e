# The last good release was forgotten after a return to it

**Showed** in the fault run, profile `amnesia`, seed 419888. `rollback --to last-good` had run, and then the cluster lost every disk. A bad deploy failed with nothing to return to. With no such deploy, the rollback itself failed: "no release has been good". Both were reproduced by hand on real processes.

**Cause.** The ground tells an emptied cluster the newest step that ran and names a release. A return to the last good one names none, and the steps before it were no longer in play. Once told, the cluster still lacked the bytes, which no intent asked for.

**Fix.** The ground finds the release that the cluster reported under that step. The cluster reports it as lost, as it does for a failed generation, and the ground sends it.

A second reader broke the first form, which could pick a failed deploy of the same release, and so its spec. Failed steps are now passed over. A third reader broke the second form, which passed over superseded steps too: a step whose success was never heard counts as one, so the ground then named nothing, and a deploy of what runs was refused. Such a step is now taken when no step that ran since the last other release has the kept one. The lost release was also not sent once a deploy was staged behind the rollback. If the outcome of the release that the cluster kept was never heard, and it has since reported a later generation, the ground names the one before: it knows no better.

The crew's revert of a generation that had run lost the last good release in the same way, and the ground now looks behind that step too (`TestAnEmptiedClusterIsToldTheReleaseThatItsCrewWentBackTo`).

**Cost.** The first part changes a rule of the ledger, so it holds once the ground's level is raised.

**Tests.** `TestAnEmptiedClusterIsToldTheReleaseThatItKeptAsLastGood`, `TestTheReleaseThatAClusterKeptIsFoundThoughItsSuccessWasNeverHeard`, `TestAReturnToALastGoodReleaseThatNoDiskHasReportsItsLoss`, `TestALostReleaseIsSentForARollbackToTheLastGoodOne`.

**The ground no longer infers it.** "It knows no better" was a wrong answer that the cluster could prevent. A report now names the deploy that brought the last good release, whenever that is not the generation shown. This also covers a scheduled job that turned out never good, which no outcome shows. The inference stays for clusters on 25c844c, and until the ground is at level 3 (`TestTheClustersOwnWordOnItsLastGoodReleaseOutlastsALaterGeneration`).
