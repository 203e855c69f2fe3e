# A new user's hook or job could not write in a new volume or box

**Found by** a tester of containers and Kubernetes.

**How it showed.** A hook got "Permission denied" in the app's first box, and every run of a job but the first in its new volume.

**Cause.** Views swap two users on the folders that exist. The box was made after them, and the volume was the new user's already.

**Fix.** All folders are made, and given to the data's owner, before the views open.

**Cost.** None.

**Test.** `TestEachHookOfANewUserCanWriteInFoldersThatAreNew`.
