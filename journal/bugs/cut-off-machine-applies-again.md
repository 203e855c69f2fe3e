# A machine that was cut off undid a revert, or a purge, in Kubernetes

**Showed** to the second tester of the clients. The machine reached Kubernetes and no controller. It found a workload gone, started its version again unasked, and so applied what had been reverted or purged.

**Cause.** An agent may restart a proven instance alone, since that only continues what ran. In Kubernetes a start acts on the whole cluster. The inventory's fence did not help: a revert keeps its generation's number, and a purge deletes the inventory.

**Fix.** Such an instance starts only with a controller's permit. Its objects run on without it.

**Cost.** A workload that is deleted by hand is not made again while no controller is in reach.

**Test.** `TestAMachineThatCanAskNobodyAppliesNothingAgain`.
