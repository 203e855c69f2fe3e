# An alert that its receiver kept refusing was dropped

**Showed** among the known issues. The manual said "at least once".

**Cause.** The ledger could only shorten a webhook's queue from the front. So an event that later ones had passed was given up after an hour, or each new leader would have posted all of those again.

**Fix.** The ledger takes an event out of the middle, and moves the earlier ones up, so a leader on 3.0 finds no gap. Each keeps its `webhook-id`. A refused event is repeated until it, or a later event of its alert, is taken.

**Cost.** `webhook-failing` holds meanwhile, and a new alert can wait for the next round, up to 30 s and two timeouts. Below level 3, a new leader repeats all that passed the refused event. Each post reads the refused events before it.

**Over 100 were still dropped,** since 200 stopped all others. Now only those count that no taken event has passed. Moving them all up at each post would then have written thousands of records, so at level 4 the queue has gaps. Sending a refused event to the back was weighed too: once 200 stand together, they stop the rest again.

**Test.** `TestAnAlertThatWasRefusedForAWeekIsStillDeliveredAndNoOtherTwice`, `TestRefusedEventsNeverPileUpToStopTheOthers`, `TestANewLeaderPostsTheRefusedEventUnderItsIDAndNoneThatPassedIt`.
