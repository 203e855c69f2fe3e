# One request had two answers

**Showed as** `request-id-with-another-secret`, `quota-is-the-same-on-every-replica` and `dry-run-counts-what-the-cluster-lacks`.

**Causes and fixes.**

- A request was identified by its encoding, which leaves secrets out. A keyed hash of them now counts too. The proposer still answers a retry of a request that 7496711 took.
- A replica that lacked a cluster's last release counted every byte of the next as new. It now asks the others for that manifest.
- A replica that was short of disk refused a deploy that the other two would save. It now answers 503, unless another is short too.
- A dry run took what the ground lacks for what the cluster lacks. Its answer now names the releases that it guessed at, and the client measures against each and asks again. A deploy does so only before it accepts a refusal for quota.
- A dry run that named a release took one that was not on the replica to be empty. It now fetches it, or fails, as the deploy does.

**Cost.** A dry run of an upgrade sends its manifest once more for each distinct base. While the ground's versions are mixed, a deploy with secrets that a new replica saved is refused as another request if it is retried on an old one.

**Tests.** `TestARequestIDIsNotSharedByTwoSecrets`, `TestAReplicaThatLacksTheBaseMeasuresAsTheOthersDo`, `TestOneReplicaThatIsShortOfDiskRefusesNoDeploy`, `TestADryRunCountsWhatTheClusterLacksAndTheGroundHas`, `TestADryRunIsRefusedAReleaseThatTheGroundLacks`.
