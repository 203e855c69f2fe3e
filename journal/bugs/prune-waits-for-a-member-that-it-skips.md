# A prune waited for ever on a generation that it had itself superseded

**Found by** a tester of these fixes, on real processes and with no fault. Three commits waited together.

**Cause.** Its user could still be reverted if that generation failed, and one that had not begun was taken to be able to.

**Fix.** A generation that a waiting removal has taken back cannot fail.

**Cost.** None.

**Tests.** `TestAMemberThatItsPruneHasTakenBackKeepsNothing`.
