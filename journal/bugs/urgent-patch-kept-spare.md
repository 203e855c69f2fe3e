# An urgent patch waited as one to be sent ahead

**Found by** a tester of deliveries.

**How it showed.** A release whose patch was queued to be sent ahead was deployed as urgent. The patch waited for a backlog of 41 minutes.

**Cause.** `Queue.Want` reused the build with that key, and kept its class. A merged first install held up a needed one in the same way.

**Fix.** A build takes the highest class that it is asked for at. `Installing` passes over optional builds.

**Cost.** None.

**Test.** `TestAPatchThatWasToGoAheadTakesThePriorityOfItsDeploy`.
