# `--release running` undid a rollback that was sent at the same moment

**Found by** a tester of the core, with no fault. Both operators were told that they had succeeded.

**Cause.** The proposer chose the release, and nothing checked that when the step was saved.

**Fix.** `Submit.Running` has the ledger choose again, and refuse if the answer differs.

**Cost.** None.

**Test.** `TestARollbackThatOvertakesADeployOfTheRunningReleaseRefusesIt`.
