# A patch between archives of many members killed a controller at each start

**Showed** to the tester of large releases, in `heavy/controller-bears-a-patch-between-archives-of-many-members`. A patch of 30 kB between three zips of 400,000 members took a controller past 512 MiB, again after each restart.

**Causes.** Applying opened all the bases' archives of one depth at once, outside the budget, and made a node for each member. Nothing remembered a try that had ended the process. The same holds for a build on the ground (K44).

**Fixes.**
- A zip or a tar whose members would take over 8 MB waits for that much of the budget, at both ends. So does putting a zip together.
- Applying makes nodes only for the members that the plan names.
- Making holds at most two million parts of the bases. It had no bound, and dropped the target's surplus only once all were open.
- Each try has a file under `depot/tries`. Two ends with over half of the memory in use, or six of any kind in one boot, give the patch up. A controller then rejects it, and a replica sends whole chunks. One end is not enough, since it may be a kill for another reason, and whole chunks are dear.

`patch apply` of that patch peaks at 479 MB for 809, with no limit on its garbage. The case passes, with no kill.

**What failed.** A bound of 420,000 on the bases' parts left two of the zips shut. The patch grew from 395 bytes to 327 kB, and making it still took 1.3 GB.

**Cost.** Such archives are opened one at a time. That patch took 10.0 s to apply, for 9.8.

**Still open.** A build runs in its replica's process, so it can end that twice before it is given up, and then the next replica. A child process needs the chunk store, the shared budget and the pauses for urgent work across a pipe. That was not built.

**Tests.** `TestAnArchiveOfManyMembersWaitsForMemory`, `TestArchivesOfBothSidesAreOpenedOnlyWhileTheirMembersFit`, `TestWorkIsGivenUpOnceItHasEndedItsProcess` and `TestWholeChunksReplaceAPatchThatEndsAProcess`.
