# A purge kept a file that could never go home, and its alert

**Showed** to a tester of the core. It came from the fix that spares waiting files.

**Cause.** Every regular file was spared.

**Fix.** One that is too large, or badly named, is purged.

**Cost.** None.

**Test.** `TestAPurgeSparesOnlyTheFilesThatWaitAndKeepsThemFromTheNextInstall`.
