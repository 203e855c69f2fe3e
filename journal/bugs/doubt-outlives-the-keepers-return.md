# A hook failed as unknown though the missing keepers were back

**Found by** drawn seed 90023640. The keepers that an override had given up were back within six minutes. A job that was saved half an hour later, just before the ground heard, failed as `unknown`.

**Cause.** Only the ground's answer ended [an override's doubt](override-gave-up-too-much.md), and it bars every hook saved until then. The keepers' return could not count, since a burnt rack's replacements answer under the same names, and are sure once they have caught up with the survivors.

**Fix.** A node hears of the doubt before it can catch up. In the same write it notes whether it had a disk, and which rosters it knew. The leader ends the doubt once every member of the newest of those rosters has answered with all its values, and those that had disks are a read quorum, allowing for old copies among them. A node that knew of an earlier doubt which was still open prevents that.

A read quorum alone was rejected: the keepers that stay away may have had an override of their own.

**Cost.** One small key on each node, which is sent with its messages while a doubt is open. If a keeper stays away, or the ground's answer comes first, its floors apply as before.

**Tests.** `cluster/returned_test.go`. The seed passes.
