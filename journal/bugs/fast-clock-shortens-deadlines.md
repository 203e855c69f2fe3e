# The lab's fast clock shortened the test apps' deadlines

**Showed as** `TestTheExampleRepositoryIsAppliedUpgradedAndRolledBack` failing on an overloaded machine, with the database's hook "still running after 30m0s".

**Cause.** At speed 100 that timeout is 18 seconds, and `initdb` syncs a thousand files to a disk that every other test is writing to. Lodestar did as the app file said.

**Fix.** The test gives the hook five hours, which is three minutes. The other test apps that must start in time, and had ten seconds, get the same deadline. No test of a deadline or a timeout was changed.

**Again, with Kubernetes.** `TestConsoleDeploysAKubernetesApp` had the default deadline, and gets five hours too. In `TestAKubernetesAppsWholeLife` the broken version's ten seconds ran out before its pod had failed, so `explain` had no last words to show; it now has 36.
