# A command that gave up could hide the ground's reason

**Showed** to the tester of the ground's fixes. With one replica down, `fleet apply` of a new key said only "connection refused", and not that it waits for that replica.

**Cause.** The client kept only the last error, which could be the dead replica's.

**Fix.** It names each replica's last. The command still tries for its 30 s, since the replica may only be restarting.

**Test.** `TestGivingUpNamesEachReplicasReason`.
