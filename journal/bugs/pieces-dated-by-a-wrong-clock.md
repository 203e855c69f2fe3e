# A piece that was dated by a wrong clock was awaited until that date

**Showed** once in the fault run's `clocks` profile, as a small release that stayed undelivered. That run's timing cannot be repeated, so this cause was found by reading, and then shown in a test.

**Cause.** A piece under way is sent again only after it was due. One that left while the clock, or an earlier leader's, was a year ahead was due in a year.
One that had been accepted then was likewise believed to be there, whatever later inventories said.

**Fix.** Each booking first drops the flights that are due later than the link's delay allows, and an inventory overrules an acceptance that lies in the future.

**Cost.** Those pieces may cross twice.

**Test.** `TestWhatWasSentByAClockThatRanAheadIsNotAwaitedUntilThen`.
