# A pull gave up while its registry restarted behind a balancer

**Showed** to a tester of connectors.

**Cause.** Every error status was final.

**Fix.** A server's error counts as a break in the line.

**Cost.** A registry that is really broken fails the deploy later.

**Test.** `TestADownloadOutlastsItsRegistrysRestartBehindABalancer`.
