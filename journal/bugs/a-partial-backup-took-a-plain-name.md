# A partial backup took a plain name

**Showed** to a tester of backups, where each night's backup has a name of its own.

**Cause.** It took a `.partial` name only if the plain one was in use.

**Fix.** It always does. The test that asked for the plain name no longer does.

**Cost.** None.

**Test.** `TestAPartialBackupReplacesOnlyOneThatHasNothingThatItLacks`.
