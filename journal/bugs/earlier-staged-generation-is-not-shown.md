# A generation that was staged before the newest was not shown, and could not be paused in the console

**Showed** to a tester of the console, in Chromium. With 3 staged, and 4 for later, Pause gave "Halted 4, paused", though 3 would still start.

**Cause.** A row spoke only of the newest generation.

**Fix.** A row lists in `before` what is still to start, its cause names that, and the console has a button for each.

**Cost.** One field in the API.

**Test.** `TestConsoleShowsAndPausesWhatIsStagedBeforeTheNewestGeneration`.
