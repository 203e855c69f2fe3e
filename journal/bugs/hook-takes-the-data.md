# A hook of a new user took the data from the serving instance

**Showed as** a limit in the manual.

**Cause.** The data was given to the hook's user, and given back at its end.

**Fix.** The hook gets an id-mapped mount of the data and the volumes, in which the owner's files are its own. What it writes is stored as the owner's. The data changes hands only at the new instance's start, after the old one's stop. Running the hook as the old user was rejected: a process would get the rights of whichever user an image had named. Access lists change a directory's mode, which PostgreSQL refuses.

**Cost.** It needs Linux 5.12 and a file system that can map users. Elsewhere the data is lent as before, and the agent logs that.

**Left, where users cannot be mapped.** Two users must both own the same files, and the kernel compares one number with one owner. Only a mapped mount changes that. Each other way gives up something else:
- An access list. The test's file system refuses one. Where there are lists, a file that either user creates with mode 0600 masks the other out.
- Running the hook under the owner's number, plainly or through a user namespace. A process gets the rights of whichever user an image named. A container loses the files of its image and volumes that are its own user's, so a hook that works today would fail.
- Refusing the hook. A rollback runs hooks too, so an urgent one across a change of user could never be made.
- Stopping the instance first. That is the same outage, and certain.

`TestKnownBugAHookTakesTheDataWhereUsersCannotBeMapped` shows it.

**Tests.** `TestTheServingInstanceKeepsItsDataWhileAnotherUsersHookRuns`, `TestAHookUsesAnotherUsersDataWithoutTakingIt`.
