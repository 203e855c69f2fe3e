# A cluster was raised while it went back to 7496711

**Showed** to the tester of operators' work. The window closed just after `remove lodestar` was reported, `levels raise --all` took the cluster for ready, and it could read no later deploy.

**Cause.** A cluster reports the removal before its controllers restart, and that report gave the level of the program that they were about to leave.

**Fix.** Each controller tells the others whether it runs an upgrade. While one does and the cluster wants its installed program, reports claim no more than the site's present level.
A relay never had the fault, since it reports a removal only from the installed program.

**Cost.** A cluster whose installed program is new enough can be raised only once all three voters have restarted on it. One new key between controllers.

**Test.** `TestAClusterClaimsNoLevelWhileAControllerHasYetToGoBack`.

## Its agents went back later still

**Found by** a tester of agents on 7496711. A report from the seconds between the controllers' return and the agents' made the cluster ready, and once raised it started nothing.

**Fix.** An agent says in its greeting whether it runs an upgrade. The claim also waits for each agent that does, or that the leader has not heard.

**Cost.** After `remove lodestar`, or a first upgrade that failed, a machine that is down must return or be retired before the level can be raised. One new key in an agent's greeting.

**Test.** `TestAClusterClaimsNoLevelWhileAnAgentMayHaveYetToGoBack`.
