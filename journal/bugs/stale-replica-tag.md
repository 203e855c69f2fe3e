# Stale replica tags set live data aside

**Showed** to the tester of operators' work, with no fault. A cluster was upgraded, and went back to 7496711. There an app was purged and installed again, with its replicas on other machines. After a second upgrade, every replica that was not running started on empty data, and its own was set aside.

**Cause.** Release 7496711 changes whose an app's data is, by a purge or a retirement, and knows nothing of the tag that names the replica.

**Fix.** The agent marks each slot that it stores, and 7496711 drops that mark when it stores one. A slot without it loses its replica tag, as if this were the first upgrade. Comparing the data's ages was rejected, since it shows only a purge.

**Cost.** One field in the slot. After a return to 7496711, data does not know its replica until that next starts. If the agent's own state is lost between that return and the next upgrade, the old tags are still believed, since nothing then tells them from true ones (`TestKnownBugAStaleReplicaTagIsBelievedOnceTheStateIsLost`).

**Test.** `TestAReplicasTagIsDroppedOnlyIfTheReleasedAgentHasHadTheData`.
