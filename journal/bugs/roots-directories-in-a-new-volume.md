# An app could not write in the directories that its image had made in a volume

**Showed** to a tester of containers, with an image that names no user.

**Cause.** Only the top of a volume of root's went to the app's user.

**Fix.** All that has the top's owner does.

**Cost.** None.

**Test.** `TestAllThatRootMadeInANewVolumeGoesToTheApp`.
