# A restart that replaced no pod was answered as done

**Showed** to a tester of the clients, with no fault. The set had the strategy OnDelete.

**Cause.** Such a set is ready with its old pods.

**Fix.** The runtime names the workloads that still have older pods, and the answer has that as its problem. The pods stay, since that strategy leaves them to a person.

**Cost.** One more field from agent to controller.

**Test.** `TestWhatAnEarlierVersionHasLeft/on-delete`, `TestARestartSaysWhichPodsItCouldNotReplace`.
