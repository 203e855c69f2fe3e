# A first stateful generation's data was lost in silence

**Showed** in drawn seed 52001311, to the lead. An app had just become stateful, and was on probation, when its site's first computer was put back from an image. Its replica started empty, with no `data-lost`.

**Cause.** The search for forgotten homes ended before the ground had sent the intent again. The last good release was stateless, so no replica was looked for.

**Fix.** If the ground saw a later generation settle than the good one, the search looks for as many homes as were last reported.

**Cost.** None.

**Test.** The saved case 52001311.
