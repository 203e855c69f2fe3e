# A purge was acknowledged before its deletions were synced

**Showed** to a developer who traced a runtime's system calls. On a disk of its own, the data could have come back after a power cut.

**Cause.** Only the agent's own state was synced, which may be on another file system.

**Fix.** The runtime syncs the directories that it has deleted from.

**Cost.** A few syncs for each purge.

**Test.** `TestARuntimeSyncsBeforeItAcknowledges`, which checks a restore's syncs too.
