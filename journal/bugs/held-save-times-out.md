# A save that a test held back timed out

**Showed as** `TestConsoleShowsTheOutcomeOfADialogThatWasClosed` reading "the ground did not answer", on a machine so starved that the test took minutes.

**Cause.** The test holds a save in the page while it closes the dialog and deploys. The page's patience ran all the while.

**Fix.** A held save is sent without the page's abort signal. `TestConsoleEndsASaveThatHangs` still tests that patience.
