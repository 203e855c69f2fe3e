# `outbox discard` deleted the dump that a restore would need

**Showed** to a tester. On a site of two computers, one was off while a dump went home. The operator freed the ground's disk, as the manual advises, and the other computer lost its disk. The replica waited for a file that nobody had. A site of one computer needs only the lost disk.

**Cause.** The site counts the ground's copy as one of its two, and the ground did not know that a restore leans on it.

**Fix.** A discard spares a box's newest crate while an app of that cluster is restored from the box, and says so. So the manual's steps for a lost dump always have a file.

**Cost.** No disk, since the ground kept those bytes as the next patch's base. That file stays listed.

**Weighed, and not done.** To leave a file in its folder until the second computer is back keeps it on the very disk that is then lost. It also keeps every later dump from going home, since a folder has one crate at a time.

**Test.** `TestADiscardSparesTheCrateThatARestoreWouldLoad`.
