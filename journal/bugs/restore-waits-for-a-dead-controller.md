# A restore waited for a dead controller after a new epoch

**Found by** drawn seeds 7700233 and 1109, and by a tester of the data's fixes. One of three controllers was dead, and the site had a power cut. No restore ran, no command ended the wait, and `export ground` exited with 1. An earlier fix caused it.

**Cause.** Two controllers that go on without the third begin a new epoch. That may mean that a disk has gone back, so neither counted as having every crate until it had heard both others.

**Fix.** The keepers mark the newest crate of each box that an app is restored from, and are on more disks. That mark now stands in for the absent controller, unless there has been a declaration since one of the two was level. An empty box is marked too, and a mark is renewed after its app has gone. Where a restore still waits, `data discard` ends that. An export fails only if one of the two is known to have lost something.

**Cost.** A mark is written just after its crate is safe. If both of the crate's controllers fail in between, one of them losing it, the file before it is loaded. An export does not notice that a disk has gone back, for a box with no mark.

**Still open.** With no mark to trust, two controllers see the same whether or not one of their disks has gone back and only the third has the newest crate. Drawn seeds 7809 and 52000079 end in such a wait, since no simulated person ends it. Neither was traced further.

**Tests.** Those in `internal/cluster/restore_absent_test.go`, and the two saved seeds.
