# A hotfix started the old image on an empty store, and its writes were lost

**Found** by the tester of the fixes to hooks, volumes and `convert`.

**Showed.** The file pointed STORE at a path that only the new image declares, or dropped the variable. The hotfix saw no rows, and its own were gone afterwards.

**Cause.** `CheckOnto` knew only the files' volumes, and looked only at what a setting gains.

**Fix.** The ground reads both images' volumes. `CheckStores` refuses a setting that names a new one, and a deploy that drops a volume with the last setting that named it.

**Cost.** A cluster does not repeat this for a release that the ground has not heard of. It cannot see the images there, so a file that begins to list the old image's own volume, and to name it, is still refused its hotfix.

**Tests.** `TestAHotfixMayNotSendTheOldImageToAnotherStore`.
