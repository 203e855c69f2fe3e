# A release that fells machines after its proof took all of them

**Showed as** a run on the controller's rig: each machine went off 20 minutes after it started the release, and its replica was replaced until no machine was left.

**Cause.** Losses counted against a release only until one machine had proven it.

**Fix.** The leader counts the silent machines that had started the version less than a day before they went, less those that went silent for another reason. Beyond the count of replicas, or two, each such loss withholds one replacement. It records them for later leaders. Status names them.

**What cannot be had.** The expected-failure test asked that three replicas fell at most three machines. Until the replacements start, that history is the same as that of a rack that loses power 20 minutes after a rollout, whose replicas must be replaced. `TestReplicasAreReplacedIfTheirRackFailsSoonAfterARollout` plays that. So the test now asks for exactly six, of 20 machines where it had eight, and none under the next leader.

**Cost.** An app that by chance loses its machines twice over, each within a day of the start there, stays short until one returns or is retired. The record's list of lost machines is reused, so no format changed.

**The review of the changed test broke it.** They had been recorded only once a replica was withheld, so one change of leader let three replicas fell nine machines. They now are from the second loss on, at a log entry for each, and one that returns is forgotten (`TestALeaderThatTakesOfficeBetweenTheLossesGoesOnCounting`). That fix's tester showed that an app with one replica, whose losses all come singly, still had no bound, so its first is recorded too (`TestALoneReplicaStopsSpreadingThoughEachLossHasANewLeader`). A new leader still does not know of the first loss among several replicas, or of one in the last 130 s, and allows for each as for an unrelated one.
