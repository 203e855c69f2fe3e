# A commit of Files and a user with a window was always refused

**Found by** a tester of what runs and when, with no fault. The refusal asked for a window on the Files, which may have none.

**Cause.** Every app of a group had to have the same window.

**Fix.** Files are exempt. They reach that user only with its new code, which keeps to the window.

**Cost.** None.

**Tests.** `TestFilesNeedNoWindowToChangeWithAUserThatHasOne`.
