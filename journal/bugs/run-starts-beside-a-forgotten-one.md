# A scheduled run started beside one of which the site had lost its record

**Found** by a tester of the core (`conceded/lost-controller-overlaps-no-run-that-waits`).

**Showed.** A run's agent was down, and the site's only controller got a new disk. Once the ground had answered, the next run started on the other machine.

**Cause.** Only the keepers' claim said where a run was, and the only other guard looked at machines in reach.

**Fix.** Until its first run under a rebuilt record, a job takes every silent machine in service for one that may have a run. `onSilence` applies to each, and status names it. The ground's report cannot narrow that, since a run may have begun after it.

**Cost.** After such a loss, a dead machine stops the schedules until it is retired. The crew's override is left as it was: it says that the silent computers are gone.

**Test.** `TestNoRunStartsBesideOneOfWhichTheSiteHasLostItsRecord`.
