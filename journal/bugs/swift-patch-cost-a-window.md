# A swift patch cost an urgent fix its window

**Showed** to the tester of [swift patches](../decoding-before-urgent-work.md), before any release had them. A new plan shortened a window to 540 kB. The fix needed 382 kB, but 588 kB of swift patch stood ahead, and it ran a day later.

**Cause.** A swift patch that had been shipped was never weighed again.

**Fix.** It is reviewed each minute, and recalled if any window on its way does not hold both it and the steps behind it. The first fix weighed only the last hop, and another tester showed the same with a trunk's window.

**Test.** Two testers' scripts passed once each with the fix. There is no test in Go yet.
