# A carrier passed a budget that had been lowered

**Showed** to the tester of the wide ground's changes. With 218 MB used, a budget was lowered from 256 to 221 MB, and 233 crossed.

**Cause.** The hub withheld what the budget no longer had only when it reviewed its loans. It did so when an own part grew, but not when the budget fell.

**Fix.** A lower budget brings a review at once.

**Test.** `TestACarrierKeepsABudgetThatWasLowered`.
