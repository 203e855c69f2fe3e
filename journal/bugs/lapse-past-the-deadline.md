# A failure's reason hid that the release had been healthy

**Showed** to the second tester of the core. With `minHealthy` above `deadline`, one missed check failed a release as "not healthy within 5m0s".

**Cause.** The failure is meant: past the deadline, an unproven instance gets no new start on its proof, or one that keeps lapsing would never be judged. But the reason and the manual did not say so.

**Fix.** Both do now. The verdict is unchanged.

**Test.** `TestAReleaseThatLosesItsHealthPastTheDeadlineIsSaidTo`.
