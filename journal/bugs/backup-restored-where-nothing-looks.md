# The manual restored a backup to a folder that nothing read

**Showed** to a tester who piloted sites of one computer. A backup was put in `data/apps/data/APP`, as the manual says, and adopted. The replica started on empty data.

**Cause.** A controller that runs its machine too keeps the apps in `data/machine/apps`. Five places in the manual and the help name only `data/apps`.

**Fix.** Each of them now names both, and the manual says where an image's volume is.

**Tried, and taken out.** Making `data/apps` a link to that folder, in 55fee8d3, made one path right everywhere. But scripts that already look in both places, or follow links, then saw each file twice.

**Cost.** None.

**Test.** `TestEachPageThatNamesTheAppsFolderNamesAHostedAgentsToo`.
