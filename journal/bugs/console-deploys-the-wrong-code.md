# The console deployed, or offered to deploy, other code than was chosen

**Found by** the tester of the console, in Chromium. One archive went to every cluster of a file with an artifact for each. "That of generation N" promoted a canary's own artifact. Choosing the app file again reset Release to an earlier upload, and dropped a wave that had been added by hand. An archive that was chosen beside a refused file stayed for the next app.

**Cause.** The page was not told that a file has several artifacts. It took a file that was still being read for one of a new app, and knew an archive's app only by the last file that was accepted.

**Fix.** The ground says what a file's artifacts differ by, and the page then takes an archive only for one cluster, or one architecture. It marks such a deploy, so the ground refuses its promotion. An archive belongs to the file that it was chosen beside. Only the file's own waves go with the file.

**Cost.** After a refused file is mended, its archive must be chosen again.

**Test.** `TestConsoleGivesNoClusterAnothersArtifact`, `TestConsoleKeepsWhatWasChosenForAnAppAndNothingOfAnothers`.
