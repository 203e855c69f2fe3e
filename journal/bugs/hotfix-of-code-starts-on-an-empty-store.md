# A hotfix with its own code started on an empty store, and two sound hotfixes were refused

**Found** by the tester of [the first fix](hotfix-sends-the-old-image-to-another-store.md).

**Showed.** With `--hotfix PATH`, a setting that named the new image's volume sent the patched old image to an empty store, and its writes were lost. A hotfix that pinned `PGDATA` to the old volume, inside a wider new one, was refused. So was one whose file began to list the running image's own volume.

**Cause.** The check skipped hotfixes of code. It asked whether a *volume* was named anywhere, and not which *path* each setting names. And the cluster repeats it with no image in sight.

**Fix.** One rule, for both forms, over each setting's paths before, during and after the hotfix, with the images' variables beneath the file's. The table for it showed five more losses: a move within one volume (`/pg/17` to `/pg/18`), a renamed variable, one that passes into the new image, a second setting that masked the first, and a move within the data directory. The first generation no longer lists a volume that every running image declares.

**Cost.** Beside new code, a hotfix that only renames a log in a volume is refused too, since nothing tells a log from a store. A store that moves with no setting or variable at all is still not seen.

**Tests.** `TestAHotfixMayNotSendTheOldImageToAnotherStore` and `TestAClusterTakesAHotfixThatListsAVolumeOfTheRunningImage`.
