# On NFS, an outbox took and deleted a file that another machine was still writing

**Showed** to a tester who gave an agent the answers of NFS through seccomp: one row of five came home, and the file was deleted. No NFS server ran.

**Cause.** Where there are no leases, `hasWriter` reads this machine's processes, and those show no writer elsewhere.

**Fix.** There, a file whose last change was a write must keep its size and time for five minutes, by the agent's own clock. A rename moves only the change time, so a file that is put in as the manual says is still taken at once.

**Cost.** Five minutes for such a file, and again after the agent restarts. A rename in the same tick as the last write waits too.

**What is left.** A writer on another machine that pauses for over five minutes leaves the same file as one that has finished. Only the name with a dot can tell them apart.

**Test.** `TestWithNoLeasesAFileThatWasWrittenInPlaceMustStandStill`.
