# The crew's hold did not stop an upgrade of Lodestar

**Found by** the tester of operators' work, in plain use. After a hold during controller 0's trial, the other two and both agents restarted into the new program.

**Cause.** Controllers follow the log's target by themselves. The first agents get their permits as the generation begins, and then wait only for the controllers.

**Fix.** A controller begins no trial while a hold stops the rollout, and says so to the agents that ask it, which then wait too. That time does not count towards their deadline. A trial that has begun runs to its end, and a revert goes on. On real processes, holds during the first and the last controller's trial each outlasted the deadline, and the upgrade finished after their release.

**Tests.** `TestEveryControllerKnowsThatAHoldStopsARolloutAndNotItsRevert`, `TestAnAgentBeginsNoTrialUnderAHoldAndIsNotBlamedForTheWait`.

**Cost.** One key in a controller's account of its program, which 7496711 skips. A node that still runs 7496711 goes on under a hold as it did, and its agent's deadline runs. Status calls the held upgrade stuck, and gives the hold as the reason.
