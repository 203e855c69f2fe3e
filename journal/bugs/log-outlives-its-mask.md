# A log could outlive the mask of its secrets

**Showed** by reading, and then in a test: an agent that was killed as an instance or hook started could later send its log with a secret in the clear. So could one whose disk was full, or that had refused two starts with other secrets.

**Cause.** The mask was written with the start, and synced after it. Only the last two masks were kept, whether or not anything had run with them.

**Fix.** A permit that brings new secrets only has their mask stored. Once that is durable, the agent asks again, since a permit is too short to wait for a disk. A mask that nothing has run with gives its place to the next.

**Cost.** The first start with new secrets takes one more sync and one more permit. On a full disk it waits, and `status` says so after ten seconds; a hook is then declined. The old instance has stopped by then, so a replica that cannot move is down until the disk takes writes, and no deadline ends that. A restart, or a revert to the secrets before, does not wait.

**The fix's own bug.** A permit was asked for only after the old instance had stopped. So a deploy with new secrets, on a disk that took no writes, left the replica down until the disk was freed. Now a launch whose sealed secrets differ from the running instance's asks early, only to learn them. The old instance stops once their mask is durable, and the start takes a fresh permit. The mask of a live instance never gives up its place. An order that is taken back meanwhile leaves the instance its secrets and its proof, which a restart with no controller needs.

Such a deploy needs a controller in reach before it stops anything. If the old instance exits by itself during the wait, the machine does not start it again unless it is ordered to.

**Tests.** `internal/cluster/agent/secrets_test.go`, `internal/cluster/new_secrets_test.go`.
