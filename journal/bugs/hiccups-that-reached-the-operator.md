# A hiccup of seconds reached the operator as a failure

**Found** by running the tests of real processes while those were stopped at random, for up to 4.5 s.

| Showed as | Cause | Fix | Test |
|---|---|---|---|
| A restart that was under way was answered with "no machine in reach can run the app" | The answer came the moment that the last session was lost | It waits until the machines have been away for 10 s, as a rollout does | `TestARestartOutlastsAHiccupOfEveryMachine` |
| The console's deploy ended with "It may or may not be saved", and signing in with "the replica group is unavailable" | It asked once, where a command asks until a leader answers | It repeats the same request, under its id, for 10 s | `TestConsoleSignsInAndSavesOnceThroughAnElection` |

**Cost.** Where the trouble lasts, each answer comes 10 s later.
