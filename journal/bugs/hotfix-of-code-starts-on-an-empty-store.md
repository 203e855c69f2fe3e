# A hotfix with its own code started on an empty store, and two sound hotfixes were refused

**Found** by the tester of [the first fix](hotfix-sends-the-old-image-to-another-store.md).

**Showed.** With `--hotfix PATH`, a setting that named the new image's volume sent the patched old image to an empty store, and its writes were lost. A hotfix that pinned `PGDATA` to the old volume, inside a wider new one, was refused. So was one whose file began to list the running image's own volume.

**Cause.** The check skipped hotfixes of code. It asked whether a *volume* was named anywhere, and not which *path* each setting names. And the cluster repeats it with no image in sight.

**Fix.** One rule, for both forms, over each setting's paths before, during and after the hotfix, with the images' variables beneath the file's. The table for it showed five more losses: a move within one volume (`/pg/17` to `/pg/18`), a renamed variable, one that passes into the new image, a second setting that masked the first, and a move within the data directory. The first generation no longer lists a volume that every running image declares.

**Then** a tester lost rows three more ways: by a setting that was new, by one that was dropped for the new code's default, and on a cluster that had reverted unheard. The rule is now that no setting may gain, change or lose a path in the app's data. The intent names the releases that the ground has checked, in a field that 4.0 keeps and ignores there, and the cluster repeats the check on any other (`TestAHotfixMovesNoStoreOfAReleaseThatTheGroundHasNotChecked`).

**Cost.** Beside new code, a hotfix that names a new cache in the data is refused too, since nothing tells that from a store. On a container's release that the ground had not heard of, any changed path keeps the first generation from beginning. A store that moves with no setting or variable at all is still not seen.

**Tests.** `TestAHotfixMayNotSendTheOldImageToAnotherStore` and `TestAClusterTakesAHotfixThatListsAVolumeOfTheRunningImage`.
