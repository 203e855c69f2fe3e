# A claim whose owner could not be read was left to the garbage collector

**Found** by reading, and confirmed on a real control plane. The wait for a kind of owner never began anew, so the second of two brief failures got none. And once the wait was over, the custom object was deleted, though the unread owner might lead from the claim to it.

**Fix.** A read that works ends the wait. A claim whose fate is still unknown is made its own owner too. It gets no label, so no purge deletes it, and a purge's status names it. Waiting for good was the earlier behaviour, and let a stranger's fault block a revert.

**Cost.** If that claim is someone else's, it outlives its owner until they delete it or take that reference off; the log names it. A kubeconfig that may not patch it waits until the owner can be read. An owner that the kubeconfig may not read still counts as none, or a narrow account would mark others' claims in plain use.

**Tests.** `TestAnAggregatedAPIThatIsDown`: `twice`, `stranger`.
