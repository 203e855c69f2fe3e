# A hook was denied its own user's volume after a root container of two users

**Showed** to a tester of the fixes. It came from the fix that leaves a root container's server its files.

**Cause.** The first owner was taken for the only one.

**Fix.** The hook's own user is the owner, if it has any of the directories.

**Cost.** None.

**Test.** `TestAHookHasItsOwnVolumeAfterARootContainerOfTwoUsers`.
