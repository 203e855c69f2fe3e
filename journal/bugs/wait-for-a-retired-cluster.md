# A wait never ended once its cluster was retired

**Found by** the tester of clients and connectors. `wait` went on for ever, although a new one exited with 0. A request to that cluster stayed unanswered, and `requests --wait` exited with 2.

**Cause.** `Wait` fixed its rows at the start, and only overwrote them. Nothing answered a request for a site that had gone.

**Fix.** A whole update drops the rows that it lacks, and a wait with none left fails. A request shows that its cluster was retired, as a problem.

**Cost.** None.

**Tests.** `TestAWaitEndsOnceAClusterThatItAwaitsHasGone`, `TestARequestToARetiredClusterIsAnswered`.
