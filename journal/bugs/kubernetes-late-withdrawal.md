# A withdrawal that was tried again deleted a reverted app

**Found** by the third tester of the clients (find 13). A generation took an app from Kubernetes to another runtime, and the crew reverted it. A machine that was still taking the objects down then deleted the restored ones.

**Cause.** A revert keeps its generation's number, which was the only fence. An equal number cannot be refused as such: the objects also have it if their instance restarted during the rollout, or if it is they that failed.

**Fix.** The permit to start says whether the instance is a revert's, and the inventory notes that generation. No withdrawal of it goes on. Cancelling the machines' withdrawals would have missed one that is cut off.

**Cost.** The permit and the inventory have a field more. A controller on 7496711 does not set it, and an agent on 7496711 does not heed it.

**Tests.** `TestAnInstanceThatWasOvertaken`: `reverted`. `TestAnInstanceKnowsWhetherItIsARevert`.
