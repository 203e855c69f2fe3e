# An impaired leader led for ever

**Showed.** A leader with a full disk, no radio or no way to the machines stopped all delivery, and was called healthy (`ground-delivers-past-a-leader-whose-disk-is-full`, `one-nearly-full-leader-stops-nothing`, `ground-passes-a-leader-cut-off-from-the-links`, `cluster-upgrades-past-a-leader-whose-disk-is-full`, `cluster-passes-a-leader-cut-off-from-its-machines`). An upload to a replica whose disk hung never ended (`deploy-passes-a-replica-whose-disk-hangs`).

**Cause.** A leader gave way only when its log stalled, and a ballast keeps the log going on a full disk.

**Fix.** Each replica reports whether it failed to store a release, a patch or a piece, how many neighbours it does not hear that a follower does, and how many machines it reaches. A leader hands over to a fitter replica with Raft's transfer. Only a difference counts, and the rest between hand-overs doubles, so a fault of all three moves nothing for long. Alerts, `replicas` and a cluster's problems name the member. A request that writes probes the disk once it has run for two seconds, and is answered 503 if the probe hangs.

A leader whose build of a patch keeps failing for any other cause gives each replica a turn (`TestABuildThatKeepsFailingAsksForAnotherLeader`).

**Cost.** A follower sends a small message at most once a minute for each neighbour that it hears. A hand-over is a change of leader: requests under way are repeated.

**Tests.** `fitness_test.go` in `platform/replica`, and `hung_test.go` in `content/depot/ondisk`. That a replica reports its troubles: `TestAGroundLeaderThatCannotStoreAPatchGivesWay`, `TestAGroundLeaderThatIsNotHeardGivesWay`, `TestAGroundLeaderThatCannotStoreAFetchedFileGivesWay`, `TestADeafReplicaIsNamedUntilItHears`, `TestAPartForADiskThatHangsIsTurnedAway`, `TestALeadingControllerThatCannotStoreAReleaseGivesWay`, `TestAGroupIsToldOfItsReplicasLinksAndOfPiecesThatItCannotStore`, `TestAReplicaFetchesWhatItLacksSoonAfterItsDiskRecovers`.

**A leader that hears but is not heard,** or that alone cannot dial a gateway, looks just like a link that is down. So three missed answers from a peer that is heard, or a minute of failed dials, only break a tie: each replica gets a turn, at most once in two hours, and no alert is raised. Tests: `TestASenderLearnsThatAPeerWhichItHearsDoesNotHearIt`, `TestAGatewayThatCannotBeDialledForLongIsReported`.

**A leader that its gateway cannot call** went unnoticed, as a review found by reading. A minute of open contact with no caller now breaks the tie too, until one calls (`TestAGatewayThatDoesNotCallDuringAContactIsReported`). Cost: a gateway that calls only when it has bundles, or is down, sends the lead round once, and again after two hours at the soonest.

**Turns grow longer.** With a link that was dead one way for good, the lead first went round every hour. A piece that needs three windows of a thin link beside it was then
never finished. So a replica's wait for another turn grows fourfold, up to two days (`TestALinkThatIsDeadOneWayStopsNoThinLinkBesideIt`). If a leader's own uplink fails within
that time, the others may wait as long to take over.
