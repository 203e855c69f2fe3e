# Code that was rolled back alone stayed down after its cluster had lost its disks

**Found by** a tester of the known issues, on real processes.

**Cause.** The ground gave back only the last good Files, which were of a later commit. The code takes none of those, and nobody asked for its own.

**Fix.** The floor of those Files has the earlier ones too, as their `Prior`. Code with no files at all is bound to them though their release is lost, so the cluster asks for it as for any release that it relies on.

**Cost.** One field. Only one earlier release of each Files returns, so a second user on yet another commit still waits, and status says what to do.

**What is left.** The search then showed that the code stays down if the Files have had two generations since its own, which was not traced. And the ground names the newest Files that suit, where the cluster may have skipped those. `TestKnownBugCodeThatIsTwoCommitsBehindReturnsWithItsFiles` has both.

**Test.** `TestCodeThatWasRolledBackAloneReturnsAfterLostDisks`.
