# Tests began before the ground listened

**Showed as** `TestConsoleUploadsOverASlowLineThatBreaks` failing now and then, with the first replica refusing the connection. Every browser test was open to it.

**Cause.** `install` and `startGround` started processes and waited for nothing. A command's success proved little, since a client turns to whichever replica answers.

**Fix.** `install` waits until all three replicas are ready, and `startGround` until its replica listens. A failed test now also prints the logs of a lab's nodes, and `TestAContainersWholeLife` waits for its log after the agents' restart, as the Kubernetes test does.

**Cost.** None in the product.
