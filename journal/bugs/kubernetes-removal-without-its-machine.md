# A Kubernetes removal whose machine was down

**Showed as** `kubernetes-purge-outlives-its-machine`.

**Cause.** Only a machine that had run the app took it down, and the controllers called a removal done without the machines that were away. The next install then fenced the late purge out. A change of runtime that also changed machines left the objects running too.

**Fix.** The app's record notes that it may have run in Kubernetes. Before a removal or a failed install settles, and after a change of runtime, the leader tells a machine in reach to withdraw it. With none in reach, a removal waits, and names a machine to bring back or retire. Reading showed that this note went with the controllers' log, so a record that has missed generations now has its next purge withdrawn too.

**Cost.** A removal waits where it used to lie, and later generations wait behind it. The withdrawal is often made twice; the second finds nothing. After a lost log, where machines have a kubeconfig, one purge of any app waits for the Kubernetes API.

**Tests.** `TestALatePurgeNamesItsOwnGeneration`, `TestAPurgeLongAfterARemovalNeedsNoMachineThatRanTheApp`, `TestAPurgeAfterALostLogNeedsNoMachineThatRanTheApp`, `TestARemovalWaitsForAMachineThatReachesKubernetes`, `TestAChangeOfRuntimeAndMachineTakesItDown`.
