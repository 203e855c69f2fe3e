# Agents on 7496711 counted as silent keepers, and stopped their own upgrade

**Showed** to the second tester of operators' work, in two ways. `lodestar` was removed from a cluster whose controllers, and one machine of four, had the new package. And both machines of a raised cluster got new disks, and so ran the installed 7496711, while a controller restarted. Nothing could begin in either again, not even an upgrade.

**Cause.** That release has no keeper, so the roster counted those agents as silent. Dropping them took their quorum, and so did upgrading them. The log stood in only if every agent was old, and only at level 1.

**First fix**, since [replaced](a-raised-level-was-taken-for-a-wiped-disk.md). On a raised cluster such an agent has been wiped, and counts as what it is: a keeper with an empty disk, which loses whatever it is told. The rules already bear any number of those, and a look learns nothing from them. It must repeat each pass's nonce, which it does as the answer to a read of no bytes of a log. It counts only once the other keepers have answered or are overdue, and towards a write only if most of the controllers stored it, since it cannot tell rivals of each other. If too many are empty, the ground declares a roster, as it does for the new package.

At level 1 the agent may have kept its disk. It was first counted there too, which was unsafe: see [dropped-agents-returned-as-a-quorum.md](dropped-agents-returned-as-a-quorum.md).

**Not chosen.** Letting the log stand in whenever an agent is old would give up the keepers for every app.

**Cost.** No format or message is new. Until it is dropped or upgraded, each such agent is one of the lost disks that the roster bears. The simulated fleets have no old agents, and the exhaustive model was not run with them.

**Tests.** `older_agents_test.go`. The tester's scripts pass with the released program.
