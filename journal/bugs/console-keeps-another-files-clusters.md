# The console deployed to other clusters than the file named

**Found by** a tester of the clients, in Chromium. A second app file kept the first one's clusters, and a mistyped target was dropped in silence.

**Cause.** The page could not tell a file's ticks from a person's, and never checked the file's names.

**Fix.** A file's ticks go with it, unless the person has changed them. A file that names an unknown cluster ticks none, and the page says why.

**Cost.** None.

**Test.** `TestConsoleTicksTheClustersOfTheFileThatWasChosenLast`.
