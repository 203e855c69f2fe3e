# A machine that woke from a freeze wrote over a newer release

**Found** by reading, and by the third tester of the clients (find 10): some objects kept an older generation's content for good, while the newer one was `running`.

**Cause.** The inventory's holder was checked once for a whole list of objects, and nothing looked at their content again.

**Fix.** It is checked before each object, so only the one under way can be late. An instance that ends with a write since its last check looks at the inventory. If another version is there, it takes the holder away, so that the rightful instance ends and applies again. A `resourceVersion` on each apply would not have been enough: it stays the same when the newer apply changes nothing, and a creation has none.

Reading showed that an object which the late write made again stayed for good, if the newer release had pruned it or the app was removed. The instance now lists such an object in the inventory, and finishes a removal itself. It does so only for one that its last write made, and that nobody else had written. The tester of this fix (find 5) showed that a late StatefulSet then took along a claim that the removal had kept; its claims are now always detached. The mark that does so stayed in the inventory, and made a later purge leave a claim that was handed over (the tester of that narrowing, find 5). It is cleared once the late object has gone. If the machine dies just before that, the purge leaves the claim and names it.

**Still open.** The one write cannot be stopped: Kubernetes has no condition on a creation, and none that spans two objects.

**Cost.** A read of the inventory for each object: the tester of this fix measured once that 999 objects take 21 to 25 s, against 11 to 13 s before. The late object is wrong until the rightful instance's next check and start. It stays so until the next deploy or restart if the woken machine dies between that write and its next. A hook that is made late still runs.

**Tests.** `TestAnInstanceThatWasOvertaken`: `frozen`, `pruned`, `removed`, `late-set`. `TestAPurgeTakesAHandedOverClaimAfterALateWriteIsUndone`. `TestKnownBugsOfAKubernetesRollout`: `late-write`.

**Checked** by a second reader. It fails without the read before each object, and without taking the holder away.

**Since then,** [the runtime has been rewritten](../kubernetes-plan.md), which says what became of all that is left open here.

**Since 4.0** an apply is conditional on its own object, as a reviewer proposed. Its `resourceVersion` is read just before the fence, which costs a request. The plan's own reading would do without that, but the plan's earlier writes to the object outdate it. An absent object of a built-in kind is given version 1, which the server ignores when it creates and refuses otherwise. A plain create would have recorded the fields under another operation, which later applies do not drop. `TestAnInstanceThatWasOvertaken/late` shows it.
