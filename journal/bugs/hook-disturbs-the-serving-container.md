# A hook took the serving container's data, or found an empty file

**Found** as known issues K16 and K17, and reproduced by a tester.

**Showed.** Where users cannot be mapped, a new user's hook owned the data while it ran, and the serving instance's writes failed. A migration found an empty file where its generation had dropped an entry of `files` in a volume.

**Cause.** Both were accepted as limits. No mount gives two users one directory there. The empty file is the serving instance's mount point, and to delete or rename it takes that mount along.

**Fix.** If an instance serves, the hook fails by name before it runs. If none does, it runs with the data, and with no empty file. A rollback's hook is never refused, and behaves as before. The directories that lead to such a file are now the volume's owner's, where runc made them root's (`afield` 3).

**Cost.** Such a change takes two deploys.

**Tests.** `TestWhereUsersCannotBeMappedOnlyARollbacksHookTakesTheDataFromAnInstance` and `TestAHookFindsNoEmptyFileWhereAnEntryWasDropped`.
