# A raised level was taken for proof that an agent on 7496711 had been wiped

**Showed** to the tester of [the fix that brought it in](older-agents-were-silent-keepers.md) and of [its narrowing](dropped-agents-returned-as-a-quorum.md). A cluster was raised just as five agents of six went back to 7496711 with their disks. They counted as storing, and were dropped on four disks of nine. After a power cut they returned upgraded, beside two empty controllers: generation 1 started after 2, and a hook ran twice.

**Cause.** Nothing that such an agent says shows whether it kept its disk, and the level was used as a guess.

**Fix.** The guess is gone, with the code that counted such an agent as an empty keeper. At every level it is silent, and is presumed on only for a leader's office and the app `lodestar`. Wiped agents upgrade by that, and then count as the empty disks that they are.

**Cost.** No format or message is new. While too many keepers run 7496711 on a raised cluster, other apps wait for the upgrade, and the generation of `lodestar` is only as safe as the log. Two controllers that restart without the third cannot begin an epoch on such agents, so they wait for it: a known bug, which the first fix did not have. Beginning an epoch on a presumption was not tried, as the log is then all that protects `lodestar`. Where five or more keepers were wiped, the ground is asked only after they have upgraded, and twice, since its first answer ends the term of the leader in office.

**Tests.** `TestNoHookRunsTwiceWhenAClusterIsRaisedOverAgentsThatKeptTheirDisks` failed before. `TestKnownBugWipedAgentsOnTheReleasedProgramWaitForAllThreeControllers` takes the place of three cases with two controllers.
