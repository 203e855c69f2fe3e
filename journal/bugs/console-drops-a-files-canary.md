# The console dropped a file's canary, and kept another file's archive

**Showed** to a tester of the console, in Chromium. With clusters ticked before the file was chosen, its waves were left out. With the file chosen first, its waves and its archive stayed for the next app.

**Cause.** Waves were set only together with suggested targets, and nothing took them away.

**Fix.** A file brings its waves whatever is ticked, and they go with it. The file of another app drops the archive and the hotfix.

**Cost.** A wave that picks none of the ticked clusters must be dropped by hand.

**Test.** `TestConsoleKeepsAFilesCanaryAndArchiveToThatFile`.
