# A new volume was not its app's until the second start

**Found by** the tester of clients and connectors, in plain use. The image named no user, and its `VOLUME` was user 999's, as in Docker's PostgreSQL. The first instance could not write there and was `running`, and a hook failed.

**Cause.** Volumes go to the app's user before they are seeded, and the seeding gave away only a directory of root's.

**Fix.** The seeding gives the user what any later start would: the directory, and its owner's files. A container that runs as root keeps the image's owners. Both of the tester's scripts pass.

**Test.** `TestANewVolumeOfAnotherUserGoesToTheAppsAtOnce`.

**Cost.** One walk of a new volume.
