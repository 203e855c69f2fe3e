# An app that the ground added to a mending commit was not treated as part of it

**Found by** a tester of the fixes to commits, with no fault. It waited out a freeze that the mend had leave to break. By reading, it also stood out of order for an undo, and a `wait --change` that had begun did not follow it.

**Cause.** The generation was appended with none of the commit's terms, and `wait` read the members once.

**Fix.** It breaks a freeze if the mend does, and stands before its users. `wait` reads the change again before it answers.

**Cost.** One more request for each such wait.

**Test.** `TestAnAppThatIsSentAgainTakesItsPlaceInTheMend`, `TestAWaitFollowsAnAppThatTheGroundAddsToItsChange`.
