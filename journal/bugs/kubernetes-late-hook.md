# A machine that woke from a freeze started an older generation's hook

**Showed** to a developer who read the promises' limits, and then in a test with a real API server.

**Cause.** The check of the inventory and the creation of the Job are two requests, and no creation can be conditional.

**Fix.** A hook's Job is created suspended. A later plan starts it, on condition that it is unchanged. Whoever holds the app deletes the suspended hooks of other changes.

**Cost.** One more write for each hook. An agent of 3.0 that takes over between the two writes does not start the Job, so that rollout fails at its deadline. A hook that is a Pod cannot be suspended.

**Test.** `TestWhatAnEarlierVersionHasLeft/late-hook`.
