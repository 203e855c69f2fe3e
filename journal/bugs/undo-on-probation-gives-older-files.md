# An undo on probation started code on the Files from before it

**Found by** a tester of the core, on real processes and with no fault. The code's rollback began before that of its Files.

**Cause.** Its own Files had been replaced on probation, so the last good ones were older, and nothing ruled those out.

**Fix.** A later deploy that changed with that code, or with earlier code, rules them out.

**Cost.** None.

**Tests.** `TestCodeThatWasReplacedOnProbationReturnsToItsOwnFiles`.
