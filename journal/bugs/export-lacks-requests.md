# An export carried no one-off requests

**Found by** a tester, as a lead from reading. A cluster with no link could not be sent a restart or a retirement.

**Cause.** The cargo had only intents, and the server dropped the requests that it gathered, since it cannot read whose they are.

**Fix.** The cargo has the unanswered requests that its caller could make. They take effect once, as any repeated notice does.

**Cost.** One notice for each.

**Test.** `TestAFileHasTheRequestsThatItsCallerCouldMake`.
