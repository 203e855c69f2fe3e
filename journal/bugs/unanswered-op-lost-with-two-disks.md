# The checker did not know of an op that was read, and lost before its answer

**How it showed.** Drawn seed 82001242, in a sweep of 1,500: "the ground's answers about a1 are not linearizable".

**Cause.** The checker's. With replica 2 cut off, a deploy was committed on 0 and 1, and a watcher read its generation, 4. Its operator had no answer yet, since replica 0 took 19 s for each sync. Both disks then went back to older copies at once. The watcher read 3, until the operator's retry was saved as 4. Nothing that had been answered was lost, and nothing was shown as running that had not run.

No fix is possible: no disk had the deploy, and two old disks look like a restart. The manual lists that among its [limits](../../docs/promises.md#limits). The checker allowed for it only where the op had been answered.

**Fix.** Reads of such an op are forgotten only if it was first sent while the third replica was away, both other disks were then lost, it was answered after that, and the reads before the loss fit a ledger in which it took the next number. Reads after the loss are judged as before. A review found two cases that this also excused, and closed them: a read of an op that was refused, and a number given again after a vouch.

**Cost.** None to the product.

**Tests.** `TestAnUnansweredOpMayBeForgottenOnlyWithEveryDiskThatHeldIt`, with five neighbouring violations, `TestALossExcusesNoReadOfARefusedOpAndAVouchNoNumberUsedTwice`, and the saved case `82001242`. The seed's own timing has since moved, so the case has the same faults under the first random seed that still shows it.
