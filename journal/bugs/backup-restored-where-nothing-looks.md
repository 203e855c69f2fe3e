# The manual restored a backup to a folder that nothing read

**Showed** to a tester who piloted sites of one computer. A backup was put in `data/apps/data/APP`, as the manual says, and adopted. The replica started on empty data.

**Cause.** A controller that runs its machine too keeps the apps in `data/machine/apps`. Five places in the manual and the help name only `data/apps`.

**Fix.** Such a node makes `data/apps` a link to that folder, so one path is right everywhere, also for scripts that follow the manual of 4.0. The manual now says where an image's volume is. If `data/apps` is already something else, it is left, and the log says where the data is.

**Cost.** None.

**Test.** `TestTheManualsPathLeadsToAHostedAgentsApps`.
