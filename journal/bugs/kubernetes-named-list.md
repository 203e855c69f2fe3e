# A List with a name was taken for an object

**Found** by the fourth tester of the clients (find 6): the ground accepted it, and the cluster failed it with "no such kind".

**Cause.** A list was known by its lack of a name, since a custom kind's may end in `List`.

**Fix.** No kind of `v1` does, so those are unpacked whatever their name. It costs nothing.

**Test.** `TestManifestsAreReadHoweverTheyWereSaved`: `a named list`.
