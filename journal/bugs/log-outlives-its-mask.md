# A log could outlive the mask of its secrets

**Showed** by reading, and then in a test: an agent that was killed as an instance or hook started could later send its log with a secret in the clear. So could one whose disk was full, or that had refused two starts with other secrets.

**Cause.** The mask was written with the start, and synced after it. Only the last two masks were kept, whether or not anything had run with them.

**Fix.** A permit that brings new secrets only has their mask stored. Once that is durable, the agent asks again, since a permit is too short to wait for a disk. A mask that nothing has run with gives its place to the next.

**Cost.** The first start with new secrets takes one more sync and one more permit. On a full disk it waits, and `status` says so after ten seconds; a hook is then declined. The old instance has stopped by then, so a replica that cannot move is down until the disk takes writes, and no deadline ends that. A restart, or a revert to the secrets before, does not wait.

**Tests.** `internal/cluster/agent/secrets_test.go`.
