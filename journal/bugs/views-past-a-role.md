# Views and exports went past a role

**Showed as** `audit-keeps-to-a-viewers-clusters`, and by reading.

| Shown | Cause | Fix |
|---|---|---|
| Audit entries of other clusters | An entry that named no cluster was shown to all the app's viewers | It counts as about its generation's clusters, or else about all. Decided when read, so old entries are covered |
| `contacts` and `queue` of other clusters | Only the cargo was filtered | Links that end at such a cluster are left out |
| Other apps' specs, in an export | An epoch's answer has each app's last good intent | In the clear, it goes only to one who may see every app there |
| A cluster's reports, to a machine's keys | Only the command checked the role | The controller checks the certificate |

**Cost.** At level 1, a one-app deployer's export cannot bring a cluster its epoch.

**Tests.** `TestAViewerOfOneClusterIsShownNothingOfAnother`, `TestTheQueueLeavesOutLinksToOtherClusters`, `TestAnExportShowsNoSpecOfAnAppThatItsCallerMayNotSee`, `TestAMachinesKeysFetchNoReports`.
