# A swift patch cost an urgent fix its window

**Showed** to the tester of [swift patches](../decoding-before-urgent-work.md), before any release had them. A new plan shortened a window to 540 kB. The fix needed 382 kB, but 588 kB of swift patch stood ahead, and it ran a day later.

**Cause.** A swift patch that had been shipped was never weighed again.

**Fix.** It is reviewed each minute, and recalled if the next window does not hold both it and the steps behind it.

**Test.** The tester's script passed once with the fix. There is no test in Go yet. Only the last hop is weighed, and another tester showed the same with a trunk's window. That is open.
