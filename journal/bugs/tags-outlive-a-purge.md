# A purged directory could keep the copy of its tags

**Found by** a tester's reading, as a lead. A loop of a stateful app's tags and purges then left the copy 797 times in 1,000.

**Cause.** [The copy](kept-data-disk.md) is written off the loop, and a purge removed it on the loop. A stateful app's purge changes a tag just before, so that write could land after the removal, on a mount point that outlasts the purge. If an administrator then filled it and the machine was installed afresh, the new data would count as older than the purge, and be deleted.

**Fix.** The renewal that follows a purge removes the copy again, under the lock that the writes hold. The same loop left none.

**Test.** `TestACopyThatIsWrittenAsAPurgeEndsIsRemoved`.

**Cost.** One more system call for each purge.
