# A replaced computer that booted with its cable out acted as the site

**Found by** a tester of the manual's limits. After a takeover, the first computer ran generation 1 of a stateful replica beside generation 2 on the second.

**Cause.** A lone controller trusted its own disk, though its standby can take the place with no word to it.

**Fix.** One that has ever heard its partner starts nothing after a restart until that has spoken, with a disk that is not empty. A receipt for its own report ends the wait too, and so does `site override --start-anyway`, or the retirement of the partner's machine.

**Cost.** After a power cut from which only one of two computers returns, apps wait for a round trip or for the crew.

**What is left.** If the first has a link, and the second has yet to report, the ground knows of no takeover and confirms the first.

**Tests.** `TestAReplacedControllerStartsNothingBeforeItHearsItsSuccessor`, `TestTheWaitForAStandbyEndsOnAnyWord`.
