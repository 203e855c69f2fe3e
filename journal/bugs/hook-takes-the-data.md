# A hook of a new user took the data from the serving instance

**Showed as** a limit in the manual.

**Cause.** The data was given to the hook's user, and given back at its end.

**Fix.** The hook gets an id-mapped mount of the data and the volumes, in which the owner's files are its own. What it writes is stored as the owner's. The data changes hands only at the new instance's start, after the old one's stop. Running the hook as the old user was rejected: a process would get the rights of whichever user an image had named. Access lists change a directory's mode, which PostgreSQL refuses.

**Cost.** It needs Linux 5.12 and a file system that can map users. Elsewhere the data is lent as before, and the agent logs that.

**Tests.** `TestTheServingInstanceKeepsItsDataWhileAnotherUsersHookRuns`, `TestAHookUsesAnotherUsersDataWithoutTakingIt`.
